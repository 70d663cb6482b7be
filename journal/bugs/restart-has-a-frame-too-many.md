# A loop on `end_step` at rest restarts with a frame too many

A model that tested 0.5 (leads) found `restart_has_a_frame_too_many`. The restart at step 20 lists 21 frames, until the next step replaces the last. It is still open.

**Cause.** Such a loop may append a step's frame before or after its `end_step`. So a commit waits until an array changes, and a field at rest never does.

**Why it stays.** Take a loop that appends frame `n + 1` before each `end_step`, and one that appends frame 1 before the loop and `n + 2` after each. At rest they make the same calls.
To leave later frames out of the commit mends the first, and loses a frame of the second for good. One too many is replaced, so it changes no result.
