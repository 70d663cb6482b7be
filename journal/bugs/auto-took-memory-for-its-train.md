# `auto` took more memory than `memory_factor` allows

A model found it while it measured [`memory_of_small_ranks`](memory_of_small_ranks.md). With all defaults, eight ranks on a 48 x 32 x 40 grid took 11.1 and 11.2 MB each against 7.2 uncompressed, or 1.54 times. On 96 x 64 x 80 one run took 1.65 times.

**Cause.** To see whether a link is still slow, each machine's first rank receives a train of messages that lasts 8 ms. At a few hundred MB/s that is up to 4 MB, which no allowance counted.

**Fix.** A train may take an eighth of the least allowance of any rank. Where it would need more, the link is timed by a rehearsal, as a faster one already was. Three runs on each grid then took at most 1.12 and 1.20 times, and all stayed raw.

Receiving into one buffer would not help: the messages would wait in MPI's memory instead.

**Test.** `LinkWatch.SendsNoTrainThatWouldTakeMuchOfTheMemoryAllowance`.

**Cost.** Small ranks on links of about 50 to 500 MB/s a machine pause for a rehearsal where they had a train in the background. That was not timed.
