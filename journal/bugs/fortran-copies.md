# Fortran protected a compiler's copy of an array

A model that tested 0.3 protected the interior of an array through a procedure with an `(n, n, n)` dummy (`fortran_dummy_is_a_copy`). The compiler passed a copy, and sbx saved that dead memory.
The first start ended with code 0, and no checkpoint had the solver's state.

**Cause.** The copy is made one call above sbx, and its descriptor is that of a whole array with `target`. No declaration on sbx's side can refuse it.

**Fix.** Two signs are looked for. At the three calls after an array is protected, and at the restore, its memory is refused if it is not mapped, lies past the end of the stack, or is handed out by the allocator. Each of those is proof.
Under MPICH the first version missed a copy, since its own list of blocks was allocated in the hole.
A model that tested this fix found that it looked at every array in every call, so that 100 arrays took 14 s (`fortran_many_arrays`).

That did not mend the script, and the first guess, too few tries at the allocator, was wrong. With a constant `n`, gfortran puts the copy in the caller's own frame, or makes it static, and it is never freed.
So `finish` also refuses a loop on `end_step` with a store if its steps have left every protected array as it was before the restore, and one of them is on the stack or static.
It looks after steps 1, 2, 4 and so on, since a tester saw that the end alone would refuse a wave that has gone once round its box.
Under `solve`, the test that the arrays are the whole state covers this.

**Test.** `dummies_that_are_copies` in `tests/bindings/fortran_data_checks.f90`, and `Addresses.AreEachLookedAtAFewTimesHoweverManyThereAre`.

**Cost.** Up to 512 untouched allocations for each of an array's four looks, and a few checksums of the state. A start of 8 steps or more that never changes a bit of its static arrays is refused,
though it may be sound. It can give `follow=`.

[fortran-copy-on-the-stack.md](fortran-copy-on-the-stack.md) corrects and narrows the second sign.

**Open.** Freed memory that the program has allocated again looks alive.
