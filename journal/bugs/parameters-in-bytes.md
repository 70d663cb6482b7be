# A restore undid an edit to parameters in `Bytes`

Script: `model_in_bytes_not_compared`. A model that tested 0.4 found it. Its first fix was undone, and [notes](../exact-bytes.md) have since mended it.

**How it showed.** The damping was protected as `Bytes`, as in a C struct. It was doubled, and the run gave the old answer with exit code 0.

**Cause.** The restore loads the old bytes before the solver is compared.

**The fix that was undone.** If the program had filled an item otherwise than for the store's first step, sbx loaded the program's own bytes, compared the solver once more, and loaded the restored ones again.
It did so only if `save` had returned just what the restore had loaded, which it took as proof that `load` replaces. A model that tested this broke three sound programs, each with a plain stop and a resume:

| Script | What happened, with exit code 0 |
| --- | --- |
| `adding_load_doubles_image` | A pickled image whose `load` adds was counted twice on other ranks: 6,880 for 5,050. Its empty form has a header, so it was not blank |
| `log_doubled_on_resume` | A list in JSON had 160 entries for 100 |
| `resume_truncates_log` | A `load` that cuts an output file back was called with the length of step 0, and the earlier output was lost |

Nothing that sbx can see tells whether a `load` may be called again. Those programs did as the manual says, while the bug needs an edit to bytes that the user has asked to have restored.

| Option | Why not |
| --- | --- |
| Refuse any other bytes | A log may begin with the time |
| Test the step before the restore | It needs no further `load`, and is the one to try next. Every start would pay, with no store yet to park its state in |

**Test.** `Witness.LoadsBytesOnlyOnceThoughTheyBeganOtherwise` fails with that fix.
