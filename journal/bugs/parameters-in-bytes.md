# A restore undid an edit to parameters in `Bytes`

Script: `model_in_bytes_not_compared`. A model that tested 0.4 found it.

**How it showed.** The damping was protected as `Bytes`, as in a C struct. It was doubled, and the run gave the old answer with exit code 0.

**Cause.** The restore loaded the old bytes before the solver was compared.

**Fix.** If the program has filled an item otherwise than for the store's first step, the solver is compared once more, with the program's own bytes loaded. A difference is refused. A time stamp or a counter that no step reads makes none.

That is done only for an item whose `load` has just been seen to replace what was there. One that adds could not be taken back. Blank bytes are a program that waits for the restore, and are left alone.
A seed from the clock, which the store is meant to replace, cannot be told from an edit. So a fingerprint, or the launcher's own restart, skips this.

| Option | Why not |
| --- | --- |
| Refuse any other bytes | A log may begin with the time |
| Test the step before the restore | Every start would pay, with no store yet to park its state in |

**What is not seen.** A loop on `end_step`, whose bytes may not exist before the restore, and a store of 0.3.

**Test.** `Witness.ShowsAnEditToParametersThatARestoreWouldUndo`.

**Cost.** The checks on the steps, with any sweep, are taken twice at a resume whose `Bytes` began with other contents. On other ranks that is so for any that did not begin blank.
