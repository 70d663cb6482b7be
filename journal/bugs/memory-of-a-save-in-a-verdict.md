# A save in a twin took twice the memory of a raw run

A model found it by measuring, as the lab's ranks have little to spare.

The client was a float32 leapfrog on two ranks. Its model and work array are as large as its state, so it holds two states, where a spectral solver holds four or more. The figures are rank 0's peak resident memory in
states, less 20 MB for an idle rank. The state had 34 MB a rank before the fix, and 134 MB after it. Nothing was run at 488 MB.

| Phase | Raw, with checkpoints | Lossy, before | Lossy, after |
| --- | --- | --- | --- |
| The checks of a first start | 3.0 | 3.0 | 3.0 |
| A resume whose bits differ, with the whole experiment | 3.3 | 3.3 | 3.3 |
| The steps and their saves | 2.9 | 2.9 | 2.6 |
| A twin with saves in it | | 6.1 | 4.1 |

So the comparison takes one state or a little more, and the run's peak is 1.37 times the raw one's.

**Cause.** The test state stayed in memory during the save, beside its serialised and its packed form. And `Items::encode` copied the packed bytes once more, since one arm of a `?:` was const.

**Fix.** The test state of a verdict or an audit waits in the store, and that copy is gone.

**Room.** With both ranks' pieces on each machine, a store peaked at 3.6 raw states of its machine for the raw run, and 4.7 for the lossy one. The parked copies are part of that, and give way on a full disk, as the manual says.

**No test** guards these figures. **Not measured:** the start that resumes in the middle of a twin, which unpacks the test state during its restore.

**Cost.** The test state is written to the store and read twice at each such save.
