# Fortran's copy on the stack was missed, and a still array was taken for one

A model that tested 0.4 found both. In `fortran_constant_dummy_is_a_copy` a copy lay beside an array that did change, so no checkpoint had the solver's array. In `fortran_still_state_refused` a static array that ten steps left at 0 was refused.

**Cause.** sbx took "no step changes it" for the sign of a copy that is never freed. gfortran 12's tree dumps show where its copies lie. None is static, as [the first fix](fortran-copies.md) had assumed.
Over 64 kB they are on the heap. Smaller ones of a section are on the stack only because the optimizer packs them inline. The compiler then reuses that place, which is why such a copy could seem to change.

**Fix.** pkg-config and CMake give clients `-fno-inline-arg-packing`. The copy of a section is then freed on return, which sbx proves at the next call. Static arrays are no longer suspected.

**What lost.** Refusing each unchanged array on the stack: a main program's small arrays lie there too, and under `-fopenmp` all of them, so a constant model would be refused.

**Tests.** `copy_of_a_fixed_size`, `copy_on_the_stack` and `still_state` in `tests/bindings/fortran_data_checks.f90`. The first used to imitate a copy with a static array, which is just the sound program. It now lets the compiler make one.

**Cost.** A client's other copies of sections take a call of the run-time library. It was not measured.

**Open** until [arrays on the stack were refused](../fortran-stack-arrays.md). A small copy of a component, or for a `contiguous` dummy, stays on the stack (`fortran_component_is_a_copy`). Its address and contents are those of a local array, so sbx cannot tell.
A loop whose steps change nothing is still refused if one of its arrays is on the stack.

## A second attempt at the component

A model tried to move that copy to the heap, where its end can be proved. With gfortran 12 and the script's program:

| Flag for clients | Outcome |
| --- | --- |
| `-fmax-stack-var-size=0` | The copy is refused. But every local array becomes static: an OpenMP loop that calls a function with one gave 1,086,326 wrong sums of 3,000,000. And `-frecursive` undoes it |
| `-fno-stack-arrays -fstack-reuse=all` | No change |
| `-fcheck=array-temps` | It warns of every copy in the program, and gives no address |

None is kept. Without the compiler's help no fix is possible: a program whose local array is a constant gives sbx the same address and bytes in every call, and is sound.
