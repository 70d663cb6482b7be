# An error on one rank left the others waiting

The project's records admitted it, and a model that tested 0.3 showed it. Script: `error_on_one_rank`.

**How it showed.** One rank gave a plan an array of the wrong size, caught the error and went on to its next `Run`. The other waited for ever.

**Cause.** Nothing told the others. Only a program that aborts ended them.

**Fix.** A `Run` that ends by an error sends an empty message to its neighbours in a binary tree, which pass it on. Each looks for one four times a second, in any wait.
Five seconds after the news it throws `Exit::halted`. The delay lets an error that arises on all ranks reach each as itself. Messages that nobody took are dropped when the communicator is freed.

**A wrong first try** sent the news only where the exchange checks its arrays. The bindings, the FFT and the derivatives each have checks of their own, and the client's step can throw too.

**A regression.** A model that tested the fix stopped two groups inside one outer `Run` (`stop_is_taken_for_desertion`). The quick group's stop unwound the outer run, whose news
ended the slow group's save. Only the youngest run that still listens may now throw.

**Test.** `Run.ThatOneRankLeavesByAnErrorEndsOnTheOthers`. **Cost.** One probe every 0.25 s.

**What is left.** A rank that catches the error inside the `Run`'s scope, and goes on to other calls of it, tells nobody. A rank that waits in the client's own MPI call hears nothing.
