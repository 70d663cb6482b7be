# A window whose folder was removed was taken twice

A model that tested 0.5 (loops) found `removed_window_is_taken_twice`. All later windows were shifted, and the image was 76% off.

**Cause.** A leader with steps left may take turns with any new run, and a window with no store looked like one.

**Fix.** The leader's record has a digest of each finished member's folder and fingerprint. A new store with those is refused.

**Test.** `tests/run/test_early_ends.py`: `test_a_window_whose_folder_was_removed_is_not_taken_twice`. **Cost.** Eight bytes of the manifest for each window.
