# sbx watches `free` for Fortran's copies

## The problem

gfortran hands a procedure with an `(n, n, n)` dummy a copy of a section, on the heap, and frees it on return. If the procedure protects it, sbx holds dead memory.
sbx asked the allocator at its next calls whether that memory was free. A program that allocated a work array first got the copy's place, and the checkpoints held the work array.
`copy_that_is_allocated_again` shows it. Writing it showed a second case: sbx stopped looking at the restore, so it missed a procedure that both protects and restores.

The copy has the address, descriptor and bytes that a sound allocatable array would have. Only the call of `free` tells the two programs apart.

## Options

| Option | Outcome |
| --- | --- |
| An `allocatable` dummy, which never gets a temporary | Not built. It refuses static arrays, pointers to FFTW's memory and the manual's own `(:, :, :)` dummies, and a generic cannot have both it and the pointer form |
| A pointer dummy | sbx has one. The copy is made one call earlier, for the program's own procedure |
| Compare the bytes at the next call | Not built. A sound program may fill its arrays after it protects them, and a work array of zeros equals a state at rest |
| libsbx_fortran defines `free`, and passes it on | Chosen. It needs no flag and no relinking, but an allocator that is loaded first hides it |
| `-Wl,--wrap=free` for clients | Chosen too. It works under any allocator, but only with sbx's link flags |

Both mark each watched address that lies in the freed block. The restore and each step then refuse a marked one. No sound program is refused, since its memory was indeed freed.

Both new checks were run at `-O0` and `-O3`. A preloaded C library stood in for another allocator.

| Linked with | The C library's allocator | One that is loaded first |
| --- | --- | --- |
| pkg-config's or CMake's flags | Refused | Refused |
| Only `-lsbx_fortran -lsbx` | Refused | At first missed. Now every such program is refused, and told the flag |

For that last corner, sbx tests whether it would see the `free`. It frees a watched block through the process's own `free`. If that passes it by, it walks the stack:
whoever made a copy is among the callers of `protect`. Each Fortran object there that calls `free` must import `__wrap_free`, or the restore refuses the run before any step.
Asking that of every object on the stack would refuse Python, which loads a Fortran library with `dlopen` and makes no such copies. So an object counts as Fortran
if it needs libgfortran or libsbx_fortran, or names a module's symbol. The older looks at the allocator stay for any other.

**Cost.** Each `free` of a Fortran program asks for the block's size, and compares it with each protected array and input. It was not measured. C, C++ and Python programs do not load this library.
