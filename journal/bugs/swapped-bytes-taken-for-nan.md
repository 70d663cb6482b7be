# Reals with swapped bytes were taken for NaN

Script: `swapped_bytes_taken_for_nan`, found by a model that tested the search for NaN in streams. That search brought it in.

**How it showed.** Finite frames that the program had made big-endian ended the run with 70.

**Cause.** About one such `float` in 256 reads as NaN.

**Fix.** A true NaN is finite when swapped, so to pass all that is finite in either order would pass most. But a NaN by chance has a payload, and that of arithmetic has none.
A frame passes if it has such a payload, and all its values are finite when swapped. So a swapped frame with a true NaN is still refused, if any of it reads as NaN.

**Test.** `test_so_is_one_whose_bytes_the_program_has_swapped`.

**Cost.** Two more passes over a frame that reads as NaN.

**What is left.** A few subnormal numbers swap to a plain NaN or Inf, and a frame in which only they do is refused. A small frame whose NaN has a payload of the program's own can pass.
