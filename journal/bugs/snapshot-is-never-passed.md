# A large snapshot is never passed while machines fail

**Found by** a model tester: `snapshot_is_never_passed_while_machines_fail`. After ten losses the storage had taken three snapshots' bytes, none was finished, and nine folders of parts were left.

**Cause.** The steps waited for the whole snapshot, before it was kept or saved. Each start took those steps again, and wrote it from its beginning.

**Fix.** [Drafts, written in turns](../output-in-turns.md). The same tester's lead is mended too: with a local `--out`, the end writes only a lost machine's parts again, and not every snapshot.

**Test.** `tests/wave/test_wave_drafts.py`.
