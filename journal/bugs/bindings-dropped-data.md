# The bindings cut or dropped data in silence

A model that tested 0.3 found each of these. The tests are in `tests/bindings/test_data.py`.

| Script | What happened, with code 0 | Cause | Fix |
| --- | --- | --- | --- |
| `fortran_memory_size_as_status` | Records came back with 40 of 100 samples | A size of default kind matched the scalar form's `status`, so the pointer's 8 bytes were protected | There is a form for that kind. After a scalar, `status` needs its keyword, so `protect_memory("u", u(1), bytes)` does not compile either |
| `fortran_long_fingerprint` | One shot returned another's answer | `character(4096)` cut the text | It holds 32,768, and over 16,384 is refused. So is text after a null |
| `output_is_a_copy` | 1,324 times the tolerance | `force.ravel()` was a copy, which sbx filled and Python dropped | An output that nothing refers to is refused |
| `subarrays_shape_unchecked` | 511 of 512 values wrong | The layout left both shapes out | It has them |
| `masked_array` | A mean of 5 came back as -2,496 | The mask was ignored | An array with masked cells is refused, also if it gets them later. One with none, as netCDF readers give, is taken |

**The fingerprint.** An allocatable text would have no limit, but a program that writes into the member would then crash.

**Outputs.** A reference count inside the call cannot tell. A temporary has one reference or two, by the form of the call and Python's version, and so does an array in `exchange(*pair)`, which is sound.
So the binding keeps a reference, and asks with `Py_AddPendingCall`, which runs as soon as the call has returned. Only the main thread runs those, so other threads are [traced](output-copy-on-a-thread.md).

The first version also refused `plan.exchange(model, np.empty_like(lines))`, which another tester's sound client does on purpose. Nothing in an array tells a new one from a copy, and refusing only flat
ones would miss `np.ascontiguousarray(force)`. So an output that was dropped is let pass if the call's own bytecode names `empty` or `zeros`.

**Cost.** Any other throwaway output needs a name. Fortran programs must be compiled again, so `libsbx_fortran` now has the minor version in its name, as `libsbx` has.
