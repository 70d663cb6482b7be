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

### Temporaries

That was not enough. gfortran also copies `cells%u` for an assumed-rank `target` dummy, so the descriptor
showed a contiguous array, which was freed on return. We passed 13 kinds of argument to 11 kinds of dummy,
and printed the address that arrived. The main forms were then tried with a second compiler:

| Dummy | `cells%u`, gfortran 12 | `cells%u`, gfortran 16 | An expression |
| --- | --- | --- | --- |
| `type(*), target` | A copy | A copy | A copy |
| The same with `intent(inout)`, `asynchronous` or `volatile` | A copy | Not tried | `intent(inout)` does not compile |
| `class(*), target` | The array, with its strides | A copy | A copy |
| `class(*), pointer, intent(in)` | Does not compile for any array | The same | Does not compile |
| **`real(8), pointer, intent(in)`** | The array, with its strides | The same | Does not compile |

We had all but chosen `class(*)`, which needs no procedure for each type, when the newer compiler copied
there too. A pointer dummy cannot be given a copy, so every call that keeps an address now has one, and CMake
writes it out for each type. gfortran still let a vector subscript through until the dummy was `asynchronous`.

The price is that `start` needs `target`. To spare old programs that, `start` could have finished the exchange at
once, but they would have lost their overlap without a word. `weights` is copied instead, since a constant
such as `[0.5d0]` is its ordinary use. `c2_dt2` is not, as it is half the size of the state.

## Python

Python's extra time over C++, from `bench.languages` on 4 ranks:

| `Plan.exchange` through | 256 B blocks | 4 kB | 62 kB |
| --- | --- | --- | --- |
| pybind11's dispatch | 8.2% | 4.6% | 1.6% |
| `METH_FASTCALL` | 4.4% | 3.0% | 0.6% |

We had guessed that pybind11 would be fast enough. It still serves every other call. Communicators
cross as their Fortran handles, so the build needs no header of mpi4py's.

pybind11 converts a NumPy complex number to `double` with only a warning, so `exp(0.5j * k)` as a radial
factor became its cosine. One converter now serves every real argument, and refuses an imaginary part. A complex
radial factor is moved into `any`. That showed a second hole, in C++: nothing checked that `any` keeps a real
field real. Planning now compares each mode with its mirror, which calls `any` three times for each, not once.

We left outputs that the caller has copied, as in `out.ravel()`. Only a reference count could show them, it
differs between the ways to make a call, and throwing a result away is legal.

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

## Fortran's declarations

Fortran repeated every C structure, constant and prototype by hand, in about 450 lines. No compiler compares the
two, so a member added to `sbx_solver` on one side only would have shifted the rest without a word. CMake now writes
them from the headers. A Python script would read better, but a build with Fortran needs no Python. C does not
say whether a pointer is an array, so the prototypes write those as `name[]`. A wrong mark fails to compile.
Our first version dropped `const`, and gfortran then copied a reversed section back into a constant, which crashed.

## A solver that sees no step number

`advance` and `sources` come last in C's structure and in Fortran's arguments, and are keywords in Python, so a call
that was written for `step` keeps its meaning. C and Fortran state the number of amplitudes, since their callbacks
cannot return a list.

sbx-wave had two clocks. One chose the steps that report their energy, and now lives with the output. The other puts a
periodic box's mean back every 128 steps ([trace-audit.md](trace-audit.md)):

| Option | Verdict |
| --- | --- |
| Put it back in every step | Steady, but it costs six reductions and two passes over the state a step, and changes the bits of exact runs |
| Do it between two steps | sbx refuses a state that changes there, and the traces would be read before it |
| An amplitude that is 1 in the steps that do it | With the sources off it never happens, so sbx would see a drift that the real run does not have |
| **An amplitude that is 1 in the steps that skip it** | Chosen. With the sources off it happens in every step, which is linear and steady |

The true mean travels in the amplitudes too. So the real steps do differ, but only in a mode that has no energy.
On 30 x 24 x 20 nodes and 700 steps, exact runs gave the bits of 0.2 in float32 and float64, by FFT and with a sponge,
on another number of ranks and also when they resumed a store of 0.2.

## What each layer costs

`mpirun -n 4 python3 -m bench.languages` times raw calls in shared memory, where a layer's cost shows
most. Each figure is the median of 41 turns on a busy 32-core AMD EPYC host, and scatters by about 5%.

| Call | Block | C++ | C | Fortran | Python |
| --- | --- | --- | --- | --- | --- |
| Transpose | 256 B | 11 us | +1% | -3% | +4% |
| | 1 MB | 0.8 ms | +3% | +8% | +7% |
| Laplacian by FFT | 256 B | 26 us | 0% | +1% | +4% |
| | 1 MB | 7.4 ms | +1% | 0% | +4% |
| Laplacian by axis | 256 B | 21 us | +3% | +7% | +5% |
| | 1 MB | 9.6 ms | +5% | +6% | +7% |

## In full, as the manual had it at 3ea2fa0d

The manual now keeps only what a user needs. These are the finer rules and the figures that it left behind.

### Other state

[`Bytes`](../docs/bytes.md) are `protect_bytes(name, save, load)` in Python, and `protect_memory` in C and Fortran. Unless they are a note, sbx compares them bit for bit, also with what they held before the restore in the first start.

- In Python, `save` returns `bytes`. A pickle will do if the same objects give the same bytes in every start. That of a set of strings does not, so sort it. A random generator needs a fixed seed.
- In C and Fortran, fill the memory before the restore, also in a start that resumes. Zero a struct's padding, and keep pointers out of it.
- Plain memory resumes only with the same size, and on fewer ranks only as [a copy](../docs/bytes.md#other-ranks-or-boxes). A note always resumes: a rank keeps its own values if the store has none of that rank and size.
- Fortran's `protect_memory` takes a scalar of any type that holds no pointers, or an array of numbers or logicals with up to three axes. For any other array, give its `c_loc` and its size in bytes.

A fingerprint may have up to 16,384 characters in Fortran.

### Arrays

Arrays other than inputs are float32, float64, complex64 or complex128, and are never copied. A complex element counts
as one, and its two parts have the same bounds. Wave pairs, derivatives, the gradient norm and
`preserve_sum` need real data.

Fortran and Python check each array's type, size, shape and contiguity. Python refuses one with masked cells. An array for a box may have
that shape with neighbouring axes merged or split. One array can hold all of an operator's inputs or
outputs, along its slowest axis.

| Fortran | Python |
| --- | --- |
| Communicators come from `mpif.h`, `mpi` or `mpi_f08` | They are mpi4py's, built for the same MPI |
| Axes and shapes are in Fortran order | Arrays are NumPy's, in C order; otherwise pass `array.T` |
| Boxes, axes, fields and receivers count from 1, and `sbx_box(first, last)` includes `last` | `sbx.Box(origin, extent)` counts from 0 |

### Arrays that sbx holds on to

sbx keeps the address of a protected array, of an input, of `c2_dt2`, of the arrays of `start` until `finish`, and of
each `sbx_field(array)`. So these must be the solver's own arrays, not copies.

In Fortran they need the `target` attribute, and those of `start` also `asynchronous`. Without `target`, or
with an expression, the compiler finds no matching procedure. A component such as `cells%u` is not
contiguous, and is refused. Every other call takes components and expressions. In C and Fortran, `weights` is copied
when the field is protected.

A run with a store refuses a protected Fortran array that lies on the stack, since it cannot tell that from a compiler's copy. **Declare such arrays `save` or `allocatable`, or in a module.**
That includes a main program's arrays, `c2_dt2`, and anything given by `c_loc`. Scalars may be local.

Give an array with ghost cells whole, with its `halo`, and not as a section.
If an array reaches the call through a procedure of yours, declare it there with `(:, :, :)` and `target`. With
`(n, n, n)` the compiler may hand your procedure a copy. sbx refuses one on the stack, and one on the heap once it has been freed.
To see that, libsbx_fortran passes on the program's calls of `free`. With an allocator such as jemalloc, or under `dlopen`, it needs `-Wl,--wrap=free`, and the restore refuses a program that lacks it. pkg-config and CMake add it.
Any other protected array or input that is freed before the loop has ended is refused too, unless it is followed.

Python refuses a protected array that nothing else refers to, such as `u.copy()`, or `u` after
`u = u + v`. It also refuses such an output, as `out.ravel()` is if `out` is not contiguous, unless compiled code makes the call.
To throw a result away, write `np.empty` or `np.zeros` in the call.

A solver that is protected through lambdas may leave its old arrays to the program, as snapshots or as the next shot's
initial state. Under `solve` and `begin` they keep their values. `restore` writes into whatever the lambdas
return, so a loop on `end_step` needs its own copy of the initial state. A later loop that would start from the overwritten array is refused.

### Complex symbols

In Python, an `FftTerm` for complex fields may have a complex `scale` or `radial`. The other languages
give a complex factor as the symbol's `any`. A symbol that would make a real field complex is refused, and so is a
complex number wherever a real one is needed.

### What a language costs

C, Fortran and Python take from 3% less to 8% more time than C++, for raw transposes and Laplacians in shared memory with
blocks of 256 B and 1 MB. These medians, from a busy 32-core AMD EPYC, scatter by about 5%
(`mpirun -n 4 python3 -m bench.languages`).
