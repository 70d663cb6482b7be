# A source that went through the FFT was not heard on a rank with no lines

Scripts: `source_in_fft_input_unseen`, `source_in_fft_input_refused`, `force_through_fft_refused_on_other_ranks`. A model that tested the core found them, in 0.3 too.

**How they showed.** On a grid that is one node thick, only rank 0 holds lines of the FFT. A source on another rank that was added to the FFT's input could be moved between two starts: the run resumed, and gave the old problem's field with
exit code 0. With one such source, the first start was refused as having hidden state. A staggered solver with a point force was refused on other ranks.

**Cause.** A local exchange read a sent block only when it needed values for a received one, or at its end. A rank with no lines receives nothing, and by the end the way back had landed on what it sent. So its steps seemed to send
only zeros, and to be all the same.

**Fix.** A block goes into the echo when it is released. That mended all but the first start of a `step(n)`. Its sweep took the sources' levels from the state alone, which such a source never reaches by local copies. So each kind of step that
seems silent is now taken from rest too, with real exchanges if it sends anything.

**Older stores** have the sums as they were taken, and would all have been refused. So version 9 of the ledger marks the new ones, and an older store is compared once in its own way. Accepting either sum with no mark would have let a source be added unseen.

**Test.** `Source.ThatOnlyARankWithNoLinesTransformsIsHeard`.

**Cost.** A local exchange copies its sent blocks once more. A sweep takes one more step for each kind that seems silent, which is usually one.
