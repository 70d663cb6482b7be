# `sbx verify` passed a lost result of an earlier pass

Scripts: `verify_passes_lost_earlier_result`, found by a model that tested the operator's tools of 0.5.

**How it showed.** The result that `sbx export` gives had lost all copies of a piece, and `verify` said "ok".

**Cause.** Only the newest checkpoint was judged for missing files.

**Fix.** Every checkpoint that `Stage::outlives` keeps is judged, on the machines and in the archive.

**Test.** `test_a_stop_archives_the_earlier_passes_result`.
