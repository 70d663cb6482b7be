# Fortran may not protect an array on the stack

## The problem

gfortran hands a procedure with an `(n, n, n)` dummy a copy of a component such as `cells%u`. Up to 64 kB that copy lies in the caller's frame, and is never freed.
If the procedure protects it, every checkpoint holds dead memory. A run that was resumed at step 60 ended with code 0 and without its first 60 steps.

Two earlier fixes looked for signs of a copy: [freed memory](bugs/fortran-copies.md), and [a state that no step changes](bugs/fortran-copy-on-the-stack.md). The second missed any copy beside an array that did change.
Its entry also shows that no test can tell the two apart: a sound program with a constant local array gives sbx the same address and bytes.

## Options

| Option | Outcome |
| --- | --- |
| Compiler flags that move the copy to the heap | Tried earlier. The one that works makes all local arrays static, and breaks OpenMP |
| Refuse each array on the stack that no step changes | It can refuse only at the end, and the compiler reuses the copy's place, so a copy may seem to change |
| Refuse every array on the stack | Chosen. It is an exact test of an address, at the first start. A sound program adds `save` or `allocatable` |

The price is a word in programs that were sound: a procedure's local arrays, and a main program's small ones, or all of them under `-fopenmp`.
Five declarations in the project's own tests needed it, and no example did.

## Details

- The address is judged when the array is given, since only that thread's stack is known. The refusal waits for the restore, which is the first collective call, so that all ranks get it.
- A run with no store is exempt, since it loses nothing. An input is not: a copy would hide every change of the real one, with a store or without.
- Scalars are exempt. A scalar component or element is passed by its address. An address from `c_loc` is not exempt, since it may be a dummy array's.
- The search for an unchanged state is deleted, with its checksums at steps 1, 2, 4 and so on. The looks for freed memory stay: they refuse only on proof, and find the copies on the heap.
- Clients no longer get `-fno-inline-arg-packing`, which moved the copy of a small section to the heap. The stack is now the safer place. A program that allocates as much again before its next call
  was accepted with that flag at `-O2`, and is refused without it. At `-O0` gfortran 12 uses the heap anyway, and that program is accepted.

**Not seen** until [sbx watched `free`](fortran-heap-copies.md): a copy on the heap whose memory the program allocates again before sbx's next call.

**Tests.** `component_is_a_copy`, `copy_on_the_stack`, `still_state` and `stack_without_a_store` in `tests/bindings/fortran_data_checks.f90`.
