# An array of f2py was taken for a copy

A model that tested 0.4 found it. Script: `f2py_array_taken_for_copy`. `protect_field("u", solver.u.T, ...)` on a Fortran module's allocatable array was refused with 64.

**Cause.** f2py makes a new array object for each `solver.u`, with no base. Nothing else referred to it, which sbx took for a copy.

**Fix.** An array that has no base and does not own its values is a view of another's memory, and is in use. The check of outputs already knew that.

**Test.** `views_of_foreign_memory` in `test_data.py`.
