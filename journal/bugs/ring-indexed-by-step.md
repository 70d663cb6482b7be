# A ring that is indexed by the step's number was restored into slot 0

A model that tested 0.4 found it (`ring_indexed_by_step`). A loop on `end_step` followed `ring[n % 3]`, where `n` is what `restore` returns. It resumed at step 13 and ended with code 0 and 17 for 30.

**Cause.** sbx writes the arrays before the program knows `n`. It sees them next after a step, which has read the wrong slot. So it can refuse, but not mend.

**Fix.** Within one start such a ring looks like buffers that rotate. So the checkpoints carry the ring that a start has seen, in the item `sbx.places`. Buffers that rotate come back to the restored one
after a whole round. If a resumed start is back sooner, at a step whose number divides by the ring's size, it is refused. That is known within two steps for a ring of three, and a checkpoint of this loop is complete only a step later.
A start that finishes sooner is judged by the distances between the buffers. Counting the steps since the restore mends the program, and the store stays good.

An allocator also goes round a few addresses. So the first array is held for six steps, where the language can, and then no new one gets its address.
A program that copies the restored values to their slots itself is let pass if a protected array still shows them after the first step. A tester found that two arrays of zeros passed for that (`ring_beside_two_zero_arrays`), so only a ring's other values count.

**Options that lost.** Writing every slot would need their addresses, and two levels would overwrite each other. Refusing at the first start would end every solver that rotates.

**Test.** `Ring.ThatIsIndexedByTheStepIsRefusedWhereItsSlotDiffers`. **Cost.** A few bytes in each piece, a checksum of the state at the restore, and in Python one more copy of it for six steps.

**Not covered.** Rings of over six, a store whose start did not go once round or is older than this fix, and a start that calls `calibrate`. In a ring of four or more, a checkpoint in every step can be saved before the refusal.
A program that moves a single protected level to its slot itself is refused.
