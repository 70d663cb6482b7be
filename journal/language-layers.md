# The layers for C, Fortran and Python

## The problem

Three languages need the same things on top of C++ templates: a type chosen at run time, complex data
as reals, and checks on arrays. An exchange through any of them may cost at most 5% more, and the
fastest exchange takes 7 us.

## One layer under all three

`bindings/common` has a plan and a field of any type, and checks an array's type, size and contiguity.
C and Python sit on it directly. Fortran goes through C where no array is passed. A run owns its plans,
since neither a garbage collector nor a Fortran program would free them in the right order.

## Fortran

A generic procedure for each of four types would have been 16 wrappers, and `contiguous` dummies make
the compiler copy a section without a word. After `start` or `protect`, sbx would then write into a
dead temporary. So arrays go as `type(*), dimension(..)`, and the C++ side reads the descriptor and
refuses what is not contiguous.

## Python

Python's extra time over C++, from `bench.languages` on 4 ranks:

| `Plan.exchange` through | 256 B blocks | 4 kB | 62 kB |
| --- | --- | --- | --- |
| pybind11's dispatch | 8.2% | 4.6% | 1.6% |
| `METH_FASTCALL` | 4.4% | 3.0% | 0.6% |

We had guessed that pybind11 would be fast enough. It still serves every other call. Communicators
cross as their Fortran handles, so the build needs no header of mpi4py's.

## Arrays that move

C++ follows a variable. The other three each needed their own form of that.

| Language | Form | What lost |
| --- | --- | --- |
| C | The address of the client's pointer, beside the pointer | A flag that changes what `values` means: a mistake would then read the field as an address |
| Fortran | A function that returns `c_loc` | Keeping a pointer's descriptor, which the standard does not allow past the call. A call after each swap, which is easy to forget |
| Python | A function that returns the array, checked each time | An object and an attribute's name, which leaves out lists and locals |

After `u = u + v` in Python, C++ sees only an array that has stopped changing. But the binding then holds the
last reference to it, so a reference count refuses that in one step, with or without callbacks.

## One operator type

The FFT's operators and the derivatives both map some fields to others, so the three languages have one type
for them. Fortran cannot make a list of arrays of any type. Its `apply` takes the fields as one array's last
axis, and `apply_each` takes opaque descriptions that the C++ side makes from the descriptors.
