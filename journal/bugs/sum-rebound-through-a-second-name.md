# A Python sum was rebound through a second name

No script. The model that wrote [the watch on names](python-image-bound-anew.md) listed it, and its test reproduced it.

**How it showed.** `image = image + u` was not refused if the scope kept another name for the old array, and either that had once changed in place, or `solve` had no output after its last step.

**Cause.** Such a loop was judged only at `finish` or the last step's output, and only by whether the array had ever changed.

**Fix.** `solve` now judges at its last output, also one that calls `end_here`. And a name that the loop binds anew only from itself is followed: it is refused if its sum went on while the protected array stood still.

**Test.** `test_so_is_one_that_began_in_place_or_has_no_last_output`.

**Cost.** Two checksums after each body, from when such a name moves until its values change.

**What is left.** A sum that has changed in place, if other lines bind its name too.
