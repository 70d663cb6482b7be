# Python summed into a new array while the caller held the protected one

Scripts: `python_image_bound_anew`, `python_image_rebound_in_a_function`, found by a model that tested 0.5 (connectors and loops).

**How it showed.** After `image = image + term` the checkpoints held zeros. A resume was 61% off.

**Cause.** Only the array's count of references was watched.

**Fix.** `_rebound.py` finds the names by which the loop's frame or `after_step` reaches each protected array, and follows them again after each body. It also watches the array behind `a.tobytes`.
A name counts as moved if it leads to an unprotected array of the same shape with other values. The loop is refused if no name leads to the old array after two bodies in a row, and it stood still between them.
If another name is left, it is refused at `finish` or the last `after_step`, and only if the array has never changed. A field may be a constant, so there a line must also make the name from itself.
My first version refused at the first sight. A tester's sound programs broke it: `parameter_reused_for_output_refused` and `loop_variable_reused_as_term_refused`. It missed `image_rebound_in_a_method` and `field_rebound_beside_its_first_name`, and ran a `__getattr__` in `settings_object_crashes_restore`.
Before Python 3.13, reading a frame's variables leaves a copy in it, which would keep a deleted run alive. The watch empties that copy.

**Test.** `test_a_sum_that_is_bound_anew_is_refused`. `test_a_name_may_be_reused_or_copied_back` and `test_the_watch_keeps_no_variable_alive` have the sound programs.

**Cost.** With two tiny arrays and a store, the median CPU time of `end_step` went from 7 to 31 µs, in one run each on a busy machine.

[A second name for the old array](sum-rebound-through-a-second-name.md) hid some more.
