# A rank that caught a plan's error left the others waiting

One rank gave a plan an array of the wrong size, caught the error, and went on to `finish`. The other waited in the exchange for ever. A run told the other ranks only of errors that left its own calls.

**Fix.** Each call of a plan, a transform or an operator holds an `ErrorListener`, from before it looks at its arrays. An exception tells the other ranks at once, and the run's next call ends it.
Ending it in the listener would log a general cause in place of the error that is about to leave the step. Test steps are exempt, since the checks may provoke errors.

**The price.** A program in which all ranks catch such an error could go on, and now cannot. A rank does not know that the others had it too, unless it waits for them.
