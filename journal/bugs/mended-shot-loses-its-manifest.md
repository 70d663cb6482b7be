# A shot that was being mended lost its manifest

**Found by** a model tester, in the first form of [mending behind the steps](../mending-behind-the-steps.md): `mended_shot_loses_its_manifest`. After four single losses, with a stopped job between each, a shot had all its pieces and no manifest. No release has it.

**Cause.** A repair wrote the records after the last copy, and could now give way before that in every job.

**Fix.** The records follow the second copies, and count as last copies once a quarter of the machines lack them. Each checkpoint of a run has its own turn. They cannot come first: no store may get a manifest while a piece has one copy.

**Test.** `Behind.AShotKeepsItsRecordsThoughNoJobEndsItsRepair`.
