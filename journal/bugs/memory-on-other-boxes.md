# An image in plain memory came back to other boxes

A model that tested 0.4 found it (`memory_on_other_boxes`), in 0.3 too. A Fortran migration kept its image with `protect_memory`. After a lost machine the same four ranks got other boxes of the same volume. It ended with code 0, 34% off.

**Cause.** Only the size and the number of ranks were compared.

**Fix.** A restore on as many ranks refuses bytes that differ between the ranks, and are large enough for a box that has moved, or have the size of a moved face.
Counters, generators, logs that all ranks hold alike, and arrays over the whole grid resume as before.

Size alone was wrong both ways, as a model that tested the fix showed: a log of 1,024 steps was a face (`log_taken_for_image`), and ghost cells on two axes were missed (`image_with_ghosts_on_cut_axes`).
A first version saved a digest of the box with C's and Fortran's memory. It left out the `Bytes` of C++ and Python and all older stores, and refused an image over the whole grid.

**Options that lost.** Refusing all memory on other boxes would end sound jobs after one lost machine. Moving it would guess its layout. `decompose` cannot keep the store's boxes, since it runs before any store is opened.

**Tests.** `test_an_image_in_plain_memory_resumes_only_on_its_box` and `Bytes.ThatCoverABoxResumeOnlyOnIt`.

**Cost.** Such a job ends with 64 until its ranks have their old boxes again. So does one whose bytes have such a size by chance. A face with ghost cells or several components is not noticed.
