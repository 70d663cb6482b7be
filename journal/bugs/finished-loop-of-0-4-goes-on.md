# A refusal was forgotten, once the steps that it was for had been saved

A model that tested 0.5 (leads) found `finished_loop_of_0_4_goes_on`. A loop that 0.4 had finished at a threshold went on, was saved, and was refused. Mended, it gave a sum 26% off.

**Cause.** Only the record of 0.4 showed that the end was untold, and the next save replaced that.

**Fix.** Later records carry that step until an `end_here` settles it, so the refusal lasts. To refuse the first further step would stop every job that takes some steps in each start. So the old result can still be overwritten, and must then be repeated.

**Test.** `test_the_refusal_outlasts_a_save`. **Cost.** None.
