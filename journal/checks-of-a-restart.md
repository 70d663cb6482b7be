# The checks of a restart

Written by a model. These come between the restore and the first real step. [The list of the sources](listing-the-sources.md) was nearly all of them at 50,000 steps, and has its own page.

## What is left without that list

On 132 machines a warm restart's checks took 16.2 s, of which 13.9 were the list. The solver's signature and local steps took 1.5, and the energy 0.6.
With all that follows, one restart's checks took 2.3 s on another set of 132 machines, which were slower.

A shim around MPI listed rank 0's collectives in a restart of the main job: 216^3 cells, 32 sources, 50,000 steps and 32 ranks on four one-core machines. One machine was destroyed after the first save. A plain step took about 0.047 CPU seconds. Each column is one run, on a loaded host.

| From the first check to the first step | 0.7 | With this round's bug fixes | Now |
| --- | --- | --- | --- |
| Test steps: real; local | 2; 2 | 2; 2 | 2; 2 |
| Energies: real; local | 2; 1 | 2; 1 | 2; 1 |
| Copies of the state | 5 | 5 | 1 |
| Collectives: all; those that block | 65; 51 | 60; 46 | 42; 41 |
| CPU seconds | 0.18 | 0.17 | 0.14 |
| Seconds | 0.96 | 0.94 | 0.65 |

So the bug fixes added no step here. The columns differ in other changes of the day too.

| Change | Gain by itself | Why it detects no less |
| --- | --- | --- |
| One trial takes all of a warm restart's tests | Four copies of the state, and four collectives | The same steps, with the real ones first as before. The store's marks are read before it |
| The inputs are compared once | Two collectives before the checks, and on other boxes a second pass over the inputs' tiles | The first result was used only by a run that may start over, which still takes it |
| The near field's cosines come from a table, and a stencil keeps its last window | Called directly at the main job's size, 3.1 CPU seconds fell to 0.7. The set-up of 102,400 sources fell from 31 to 8 | The same bits |
| No near field is prepared once the store has all of it | Those 0.7 s on rank 0, in the first save after each restart, while all waited. It acts after step 820 or so of the main job | Each row after that step gets exactly 0. A wrong note would cost only time, since any earlier row prepares it |

### What stands in the way

No test step could go.

| Step | What only it shows |
| --- | --- |
| A real one from rest, with all sources | A source may keep what it first receives. Later saves compare with it |
| A real one of a probe | [An edit that local steps miss](bugs/resume-by-local-steps-alone.md) |
| Two local ones | The initial state, the receivers, and each source's place to the bit |
| The real energy at rest | Its first call may keep what it receives, so that must be neither rough nor local |
| A rough real energy, and a local one | An edit that acts only on real exchanges, and one of under a percent |

No two ranks of a machine repeat these, since each has its own box. They do repeat the sample of the sources, but each must, or a rank's stale table would pass.
Of the 41 collectives, about 10 are the solver's own or its operator's, 6 read three fields of the store, and 7 come after the checks. Two or three more could be joined, for 30 to 70 ms each. I left those.

## Why a restart for other seats took 90 s

On 136 machines one such restart took 90 s and only four test steps. It came while the network lost 0.5% of its packets.
A collective's messages are single packets, so a lost one waits for TCP's timeout of 200 ms, and all ranks wait with it.

I restarted 24 machines of one rank on one host, and dropped packets at random from the kill on.

| | Collectives to the first step | Those over 0.19 s | Seconds from the launch |
| --- | --- | --- | --- |
| Before this round's speed work, with no loss | 250 | 0 | 1.2 |
| With 0.5% | 252; 251 | 48; 50 | 14.6; 14.6 |
| With part of that work, and 0.5% | 167; 167 | 18; 25 | 7.6; 10.6 |

A pass over 136 machines has 270 messages, so three in four lose one. That makes 40 s or more for 250 collectives, before any new connection waits a second for its lost first packet. So the seats were not the cause. I did not repeat it on separate machines.
The sockets are MPI's, so sbx cannot shorten that timeout. Fewer collectives are its only remedy.

## Why a restart took 175 test steps

Both such starts followed [a change of `steps`](bugs/shorter-run-is-analysed-at-each-restart.md), which now keeps its prices.
Other boxes alone take about 78, and took 39 s on 132 machines: 19 for the repeated tests and two lists, 4.5 for one step by whole blocks, and 14 to carry the prices over. Only the lists are gone.
About 50 of those steps follow an error from the new cuts, and [leaving them out had lost](restart-on-other-boxes.md).
