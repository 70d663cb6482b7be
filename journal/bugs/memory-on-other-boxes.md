# An image in plain memory came back to other boxes

A model that tested 0.4 found it (`memory_on_other_boxes`), in 0.3 too. A Fortran migration kept its image with `protect_memory`. After a lost machine the same four ranks got other boxes of the same volume. It ended with code 0, 34% off.

**Cause.** Only the size and the number of ranks were compared.

**Fix.** Memory that has the size of a protected array's box or of a face of it, with or without ghost cells, is saved with a digest of that box. A resume on another is refused. Counters and generators resume as before.

**Options that lost.** Refusing all memory on other boxes would end sound jobs after one lost machine. Moving it would guess its layout. `decompose` cannot keep the store's boxes, since it runs before any store is opened.

**Test.** `test_an_image_in_plain_memory_resumes_only_on_its_box`. **Cost.** Such a job ends with 64 until its ranks have their old boxes again. Older stores have no digest, and `Bytes` of C++ and Python are the program's to place.
