# Each piece of a series costs rank 0 a kilobyte

**Found by** a model tester: `each_part_costs_rank_0_a_kilobyte_a_rank`. That is 2 GB for 500 parts of 4,096 ranks.

**Cause.** Each drain listed the archive three times, and held every file's name in up to three sets of strings. The disks' threads did too, and each keeps its own heap.

**Fix.** These are the script's bytes a piece on 18 ranks, after each change in turn. Its control, with no series, has 79.

| Change | Bytes |
| --- | --- |
| None | 993 |
| A drain keeps a bit for each piece, and no name | 711 |
| A store parses each name as the disk gives it | 452 |
| A drain takes 16 sets at once, as a repair does, and not 64 | 372 |
| An inventory has a bit for each piece, and not 40 bytes | 205 and 191 |

What is left includes each part's own records, which thousands of ranks share. It was not measured on more ranks.

**Cost.** A drain that reads or writes many parts takes up to four times as many rounds.

**Test.** `Store.ListsThousandsOfPiecesInLittleMemory`, in `tests/checkpoint/refusals_test.cpp`.
