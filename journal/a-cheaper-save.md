# A cheaper save

Written by a model. The code is in `src/run/impl.cpp`, `src/verify/watch.cpp`, `src/codec/field` and `src/checkpoint/saver.cpp`.

## The problem

In 0.7 the step that saves took 15 plain steps on 136 machines, and 11 on one host. The target was 8.

On one host I took `bench.scaling box 1 1 8 --shots layered` by `"fft"`, with 8 ranks of 1.26 million cells on four pinned cores, and 12 MB/s a rank. `perf` gave one rank's CPU time, and a wrapper of MPI gave each collective's callers.
At 42026222 a save held the steps for 21 blocking collectives and five sums that it awaited at once. It made two copies of the state, and used the star three to five times.

On 128 machines, the first save after a warm restart took 3.6 s, where a step took 0.22:

| Part | s |
| --- | --- |
| The sum's test, with one step | 0.7 |
| The look for an absorber, which each start repeated | 0.3 |
| The comparison with the stored step | 0.3 |
| Six collectives for flags | 0.3 |
| Rank 0's near field | 0.7 |
| Coding, and then the wait for the slowest machine's | 0.4 and 0.4 |

## Each change

The CPU times are one rank's, in a save of about 200 ms. The codec's are from direct calls on 27 x 27 x 1,728 nodes, each the best of twelve on a loaded host.

| Change | Gain by itself | Why it detects no less |
| --- | --- | --- |
| The comparison's step follows the sum's test in the same trial | One copy and its return: 13 ms, and three collectives | It is the same probe and the same bits. Unless they are equal, the old comparison runs as before. The state's digest is now taken before the sum's trial, so it also covers that copy |
| The ledger's exact sum is taken once for each step, with the energy's | Three waits of four | It is the same sum |
| The flags of a save and the test of the inputs ride on one reduction | Four collectives | Each is still reduced before any piece is offered |
| The map of round-off and the sum's bounds travel behind the test steps | Two collectives. The first has 48 kB in the main job | The same values |
| The records' sizes ride with the floors. A save that rank 0 has asked for does not ask it for room | Two or three collectives | Rank 0 asks only while no save is under way |
| Offers of idle machines, and erasures, are looked at only if a rank has any | Two collectives | The same decisions. Machines are taken back one step later |
| No vote on a touched state, if no body has run | One collective | With no body there was no test, and so no complaint |
| The sum's test starts from the arrays, and reads its copy in place | 6 ms | The same numbers |
| The dither's `Iota` is a constant | 4 to 10 ns a node, of 60. A restore gains 4 of 20 | The same bits |
| A lossy segment is one brick, whose weights are read once | 8 ns a node, for 0.08% more bytes | The values are still read again, and held against the decoded stream |
| The survey is one pass over the rows, and gives the kinetic energy too | 6.7 ns a node to 1.8, and 3 ns of a scalar loop | It reads every value. Its floor now has the slopes between bricks, which are as much under the gradient |
| A launcher's restart keeps the sum's stride | One test step, and a half to three quarters of its first sum's additions | The look is of the solver alone, and is kept only if that start has recognised the solver. A solver with an absorber gets the look again |
| `sbx-wave` stores the energies of its last six steps | One restart in ten took a Laplacian by whole blocks for a row of `energy.csv`: 3.7 s on 128 machines | The row is judged by the same six energies as in an unbroken run |

`Collectives.OfASaveAreFew` counts 12 blocking collectives where there were 22.

| The step that saves, in plain steps, on one host | Before | Now |
| --- | --- | --- |
| With a stride of 1, in two runs | 9.5; 9.9 | 8.4; 8.1 |
| With a stride of 2, three saves in each | 10.8 to 11.6 | 8.2 to 10.0 |

The second run of the new code had slower plain steps, on a busier host, which flatters it. **So one host has 9.9 for 11.4, and misses the target.**

On 128 machines, two short runs with other changes of 0.8 had five saves with no look beside them, all in the first 190 steps. They took 2.6 to 3.4 s, or **4.9 to 7.2 plain steps.**
Those steps took 0.39 to 0.66 s, since early ones send more. The 3.6 s above was on other machines, so it is no control. A look with its sum still took 8 to 14 steps, and a run of 50,000 has six.

## What lost, or was not built

| Idea | Why not |
| --- | --- |
| **Coding behind the steps** | Not built. The machines that wait are not those that set the step. On 128 machines the slowest one's own time was 0.189 s of a step's 0.193, and 0.207 of 0.219, so it has no wait to code in. It would spread 2.5 steps over the next few, confirm the save that much later, and gain no time. A machine's ranks also share their core with its worker, from which a rank that waits would take the time |
| Coding during the comparison's step | I took that step to wait for the link. It keeps two bits of each value, and takes no longer than a plain one |
| No comparison, or one by the sum | It sees edits far under the sum's noise |
| The leftover's energy by the arrays' own norm | One use of the star less, but a heavy node that the norm lacks could hide an error |
| Verifying a brick against its copy in the work buffers | About 2 ns a node, but damage to that copy would pass |
| Five other ways to fetch a brick's rows ahead, and a loop for rows of 32 | Level or slower |
| Huge pages for the trial's copy | 3.4 ms for 5.9, on 10 MB: 1% of a save |
| A shorter stride | It shortens the step that saves, but an addition takes a tenth of a step, so the run gets longer |

## What stands in the way

On one host a save with a stride of 2 now has its own step, four uses of the star, 2.7 steps of coding and 1.9 of passes over the state.
Each use of the star is a check. No kernel of the codec has over a sixth of its time, and none of some twenty passes has over 3% of a save.

## Whole runs on one host

[The fixes](cost-of-the-fixes-of-0-8.md) had added test steps, nearly all in `has_no_driven_mode`. It began with draws of one step, and lengthened them whenever two or three scattered too much. Most of its steps went on draws that were then given up.
The real state's balance has measured the round-off just before, and that foresaw each length's scatter within a factor of about five. So the draws now begin at the length that it foresees.
Each length is held to the same bound as before, and there are fewer tries in which a mode could pass by luck. A run in double mostly begins with one step, as it did.

| Steps to judge | 0.7 | With the fixes | Now |
| --- | --- | --- | --- |
| `shot` | 10 | 16 | 16 |
| `box_shot` | 20 | 52; 77 in an earlier run | 49 |
| `long --grid 64 64 16` | 2,054 | 2,184, of which that test took 962 | 1,672, of which about 450 |
| The six closed boxes of `tiers_test`, together | | 524 | 444 |

Each is one run, and the counts depend on luck, so no test holds them. The exact distribution in place of Chernoff's bound would spare 30% more, but that slack pays for looking after each draw.

| One run each, on four cores of a loaded host | 0.7 | Now |
| --- | --- | --- |
| `shot`: s; CPU s; test steps | 40.8; 132; 321 | 39.8; 133; 296 |
| `box_shot` | 40.5; 132; 457 | 37.4; 127; 487 |

Those have the other speed work of 0.8 too. 0.7's own `box_shot` took 36.1 s and 124 CPU s in another run, so the times show only that the two are level. `long` took 47 to 107 s, by the host's load.

`marine_survey_cost` sent 12.9 times fewer bytes, and 0.7 beside it 6.6 times. In both, `auto` left some shots exact. Which ones depends on the host's load, so its 10.5 for 13.0 need not have come from a fix.
