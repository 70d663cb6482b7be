# The bindings crashed, hung or refused sound arrays

A model that tested 0.3 found each of these. The tests are `CWeights.MayBeFreedOnceTheFieldIsProtected` and those of `tests/bindings/test_data.py`.

| Script | What happened | Cause | Fix |
| --- | --- | --- | --- |
| `c_weights_not_copied` | A segmentation fault | Only Fortran copied `weights` | Both do, in `Session::protect` |
| `fortran_destroy_waits` | `destroy` waited for ever after a failed call | Each library had its own copy of an inline `thread_local` | libsbx exports a function for it |
| `fortran_empty_section` | An array of `7:5` was refused | gfortran gives it the extent -1, which was taken for an assumed size | Only the last axis can be that, and never in a pointer |
| `view_of_subclass_refused` | "The solver no longer uses the array" | NumPy does not shorten a chain of views across subclasses, and only one link was followed | All links are |
| `explicit_byte_order`, `swapped_to_native` | A native array was "another type" | Only `=` was taken for the machine's byte order, and h5py writes `<` | Both are |

**Cost.** C holds a copy of the weights, and no longer sees later changes to them.
