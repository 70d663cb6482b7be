# A `save` that gathers over the ranks hung every resume

Script: `gathering_save_hangs_resume`. A model that tested the core found it. 0.3 did not have it.

**How it showed.** The `save` of an image reduced it to rank 0, and the other ranks gave no bytes. The run saved and stopped well, and the next start hung in its restore.

**Cause.** `Items::load` called `save` to learn what the bytes were at step 0, and so only on ranks that had something to load.

**Fix.** Every rank calls it once, before the restore. The checks had the same mistake: a rank whose bytes a test step had changed watched and reread them alone. They now do that together.
Only a trial that an exception drops still reads them with no agreement, since the other ranks may be elsewhere.

At first a run with no store called it too, which a model that tested the fix found (`save_called_with_no_store`). `test_a_run_that_needs_none_does_not_save_them` holds that.

**Test.** `test_all_ranks_save_them_equally_often`. It counts the calls, so it fails and does not hang.

**Cost.** A copy of the `Bytes` is held during a restore. Those that change everywhere by themselves are read at each look of the checks, like any others.
