# A run kept what it had made of frames that were replaced

Two models found it while testing the work on surveys. A backward run returned its old image with exit code 0 after the forward run had been taken anew: in a new store
(`forward_store_replaced`, `forward_wavelet_corrected`, `new_folder_takes_stale_image`), or in a second pass that its late `finish` asked for (`frames_read_before_finish`).

**Cause.** An input was named by its folder and the steps that its run had given up, which is 0 again in a new store. And it was noted only if that run had finished.

**Fix.** An input also has the run's id. It is noted from the read run's last step on. A stale reader goes back in `begin`. Before, it went back only in `audit`, which a held loop may leave out.

Noting every read was the other option. Any open run counts as a reader, so two shots side by side would have dragged each other back. My first version also counted sbx's own reads at the last step,
and `turns_test` showed a partner going back twice.

A model that tested the fix found that it broke a scratch folder (`scratch_folder_reused`, `scratch_folder_in_a_survey`). A long run read one short run after another in one folder, each
looked like a replacement, and it started over without end. Now a new id replaces only an input of an earlier start, and never in a folder where the reader has met several runs.

The same tester then lost a whole backward run to one kill (`segment_removed_then_kill`): its program removes each segment once it is read, and works the present one out again after a restart.
A digest of the input's last state would tell the same problem from another, but not a tighter series from a looser. So each save looks whether an input that was read has been removed. If so, new stores
of its inputs do not count. Such a program's earlier inputs could never be compared anyway. A failure whose checkpoint is older than the first removal still starts over.

If the reader's `load` adds, as in `examples/migration.py`, it stops with 75 and the same command goes on. `forward_store_replaced` needs that one more start.

**Tests.** `Readers.StartOverIfTheRunThatTheyReadHasANewStore`, `MayReadOneRunAfterAnotherInAFolder`, `ResumeIfTheProgramRemovesItsInputs` and `StartOverIfTheyReadAPassThatFailsItsAudit`. **Cost.** 9 bytes an input, in ledger 6, which no release has.

**Open.** A store of 0.3 names no inputs ([since mended](upgrade_keeps_stale_image.md)), and `Bytes` that one run hands to the next are not compared (`stack_in_bytes_is_stale`). Comparing all `Bytes` would refuse a
time stamp. Comparing only those that an earlier run ended with cannot tell a dropped first shot from a program that skips finished shots.
