# The promises of 0.7, checked under faults

A model that wrote none of the product followed the manual as a newcomer, listed what the requirements and the manual promise, and held a record of clients against that list while their machines failed.
**No answer was wrong, and nothing saved was lost within the promise.** It found five lesser faults, of which one is mended.
The host's 32 cores had a load of 60 to 190, so the grids were small and no time was judged. [promise-check.md](promise-check.md) has the earlier releases.
[The last check](#the-check-on-the-released-product) was made on the released product, and found no wrong answer or loss either.

## The record

A machine is a network namespace and an ext4 image. The clients record each state, block, frame and sum that they give and get back, and a checker that uses none of sbx's code solves the problem again.
Up to three faults overlap: kills, pauses, power cuts, cut and lossy links, wiped, old, damaged, full, failing and hung disks, flipped bits, and stops. The recorder is not in this repository.
It dates from 0.5, and was ported to `solve`. A preloaded client with `block_tolerance` and no test steps is new. The checker caught all 19 doctored versions of a lossy record.
A first try missed one, a chunk over its bound, since that record had drawn a tiny time budget and had no lossy chunk.

| Build | Seeds | Scenarios | Faults | Saves | Restores | Exchanges |
| --- | --- | --- | --- | --- | --- | --- |
| f06e8daf | 31100, 31200 | 6 | 88 | 250 | 38 | 17,204 |
| c54cbdc2, with result ids | 32100 to 35300 | 37 | 244 | 1,909 | 151 | 171,102 |
| An author's build of about d9d8f2e4, which loads while it mends copies | 37100 to 37500 | 64 | 732 | 3,878 | 277 | 227,376 |
| **9cbec4a6, the last pass** | 39100 to 39600 | 44 | 292 | 2,595 | 94 | 107,711 |

`sbx node` ran 120 of them, and `mpirun`, `sbx supervise` and `sbx run` the rest. Restores are those that a client recorded, which `sbx-wave` does not.
Two later changes to the product had no pass: "Price a resume on other boxes" and "Let a staged folder that missed a job reach its archive again".

## Each promise and its evidence

| Promise | What is held against it | Checks | Outcome |
| --- | --- | --- | --- |
| Saved means two durable copies and a majority of manifests | The stores' events, and the step that each start restores, also after power cuts | 8,259 | Held |
| A restart is one whole checkpoint, within its bound and 0.1% of its energy | The restored state against the one that was saved | 2,514 | Held |
| A block is within its bound, or exact | Every 37th exchange by value, and the clients' own copies | 546,809 | Held |
| No step on missing or stale data | Every exchange's digest, and the order of the steps | 663,401 | Held |
| The state and the energy are within the tolerance at every step | NumPy's solution, or for `sbx-wave` the energy of an unharmed run | 66,337 | Held. The worst spectral client used 0.83 of the limit for its step |
| The traces are within theirs | The same | 1,064 | Held |
| An exact `sbx-wave` has the same bits after any restarts | An unharmed run on one rank | 97 | Held |
| Frames and kept arrays are those of the checkpoint | What was appended and kept | 50,164 and 6,067 | Held |
| Images, sums and streams have each step once | A replay of each line of starts | 1,556 and 857 | Held |
| A finished run gives its result again, bit for bit | Its first result | 258 | Held |
| After 75 with an archive, the disks may be wiped | The next start, on empty disks | 35 | Held |
| A flip in an input, or during output, is caught | No result follows it in that start | 12 | Held |
| A survey's gathers are whole | Headers and samples of an unharmed survey | 62 | Held |
| The nodes agree on the exit code, and leave no process | Codes and namespaces | 702 and 363 | Held |
| Preloaded, with checkpoints and no test steps, each block keeps `block_tolerance` and node numbers arrive exactly | Every third step's blocks, and numbers that every fifth step sends | 176,389 | Held |
| A later stage never keeps a result of an earlier stage that has changed | Three stages, known by formula. See below | 297 | Held |
| A launcher's restart needs no declaration | The same | | Broken, and mended |
| `SBX_FOLDER` does nothing to a folder that has its own run | The same | | **Broken** in one history |
| A preloaded call whose values never change stays with MPI | 200 seeded steps of fields, indices and tables, on four communicators, with uneven counts | | **Broken** in three |

The stages ran in 121 seeded histories under `sbx run`, 25 of them in the last pass. Ranks and nodes died, or asked for a stop, 583 times at a run's opening, restore, first steps and end.
Between commands the first stage was extended or replaced, with or without `SBX_UPSTREAM=redo`, and the folder was moved, copied or new. In 25 histories, 0.6 made the first start.

For the collectives' tree, a callback threw on one rank or on all, in six places. No job hung, and one that caught the error went on to right results. So did 70 plans, freed communicators and two threads.
Twenty machines give the tree a second level. With one killed, their traces were within 1e-5 of the raw run's.

## What failed

| Fault | State |
| --- | --- |
| After a saved scratch run in a new folder, a launcher's restart was refused and named `SBX_UPSTREAM`. 0.6 went on | Mended by "Let a restart go on after a scratch run with a new name". The script passes in the last pass |
| With no test steps, a preloaded table of reals gets a field's noise in a step that leaves out an earlier call of its shape. The block's bound holds | [Mended](bugs/repeated-tables.md) |
| A copy whose start is refused leaves a branch that no job archives, so the original ends with 70. 74b6a636 does the same | Open: `refused_copy_fails_the_original` |
| In a chain of new folders, a node died in the last stage's second pass. The restart was stopped in an earlier stage, and gave 70, since that last stage was not archived | [Mended](known-issues-with-no-script.md#mended) |
| A copy with its own archive had a rank die before its first run, retook its second stage, and was stopped. The same command, still with `copied`, was refused for want of its own archive | [Mended](known-issues-with-no-script.md#mended) |

Four more alarms were not the product's faults:

- Three were chunks over `block_tolerance` or `block_bound`. One had only each plan's first exchange, also in starts that took no real step. In two the values were near 1e24, and every real state matched the reference. So they were test steps, which the record cannot tell from real ones.
- One job on three machines gave 70 after three failed saves, as the manual says. One disk was full, and another had been when the run began. That one had been free again for a second, and took no copy.

## The manual's rewrite

The words of README.md and docs/ were compared with those of 74b6a636, but for the pages of figures. No upgrade step was lost.

- **Lost, and put back:** `--new-run` must be left out when a run moves to other members; ranks leave nothing running; a stream's calls are made on every rank, and each run needs its own file.
- **Weaker:** `round_off` was "within twice the round-off of the same operator by an FFT", usually under 3 x 2^-24. It is now twice what an FFT has on noise, or 6 x 2^-24. So its known issue near Nyquist was closed by restating the bound, with no change to the error. The page no longer names the cap of 2e-4 on its blocks.
- **Weaker on purpose, with upgrade steps:** moved folders and changed earlier runs need `SBX_FOLDER` and `SBX_UPSTREAM`.

The tutorial worked word for word, from its second part on, and printed its stated norm and ratios. The demo was not run.
The elastic page's `compare.py` could not import sbx, and the export page's `segyio.open` failed on any gather of several traces. Both pages are mended.
Exports opened in xarray, segyio and both of ParaView's readers, and those compared had the `.npy` file's values. Some 40 bad inputs to `export`, `plan`, `--rate` and `--kill` caused no crash.
`sbx plan` takes trials of two different programs with no warning, and a survey's export has shot number 1. The manual now asks for one program, and states that number.

## Not tried

More than 20 machines, anchors, `--join`, MPICH, Slurm, C and Fortran clients, stores older than 0.6, `round_off` under faults, and the accuracy of `sbx plan`.

## The check on the released product

Another model, which also wrote none of the product, repeated the check at 15342fac, after the last fix. **No answer was wrong, and nothing saved was lost within the promise.**
It read the requirements and the shortened manual against the list above, and used the same recorder with seeds 50100 to 50999. Nine loads shared ten cores, so no time was judged.
That came to 110 scenarios, 99 of them under `sbx node`, with 1,015 faults, 6,336 saves, 374 restores and 527,331 exchanges. In one load, six machines kept an anchor, by `SBX_LARGE_FROM=4`.
A few commits earlier, the checker caught all 19 doctored records again.

| Promise | Checks | Outcome |
| --- | --- | --- |
| Saved means two durable copies and a majority of manifests | 6,498 | Held |
| A restart is one whole checkpoint, within its bound and 0.1% of its energy | 1,587 | Held |
| A block is within its bound, or exact | 500,218 | Held |
| No step on missing or stale data | 639,631 | Held |
| The state and the energy are within the tolerance at every step | 38,942 | Held. The worst recorded error was 0.31 of its limit |
| The traces are within theirs | 530 | Held |
| An exact `sbx-wave` has the same bits after any restarts | 13 | Held |
| Frames are within their bound, and kept arrays are the checkpoint's | 23,997 and 2,929 | Held |
| Images, sums and streams have each step once | 1,371, 1,242 and 660 | Held |
| A finished run gives its result again, bit for bit | 223 | Held |
| After 75 with an archive, the disks may be wiped | 27 | Held, but see the third alarm |
| A flip in an input, or during output, is caught | 14 | Held |
| The launchers then roll back | The same | **Only three times in a run.** The manual now says so |
| The nodes agree on the exit code, and leave no process | 477 and 252 | Held |
| Each block keeps `block_tolerance` | 267,536 | Held |
| No value is off by more than `block_bound` | 25,284 | Held in real steps, by inference. See the first alarm |
| `sbx verify` passes sound stores | 108 | **One needless failure** |
| Moved, copied and new folders keep their steps over wipes, and leave their originals whole | 30 histories of three stages, with 180 kills and stops, and 93 wipes | Held |
| A preloaded call that repeats an earlier step's blocks is exact, also after a resume | 40 seeded programs | Held |

Five scenarios raised alarms:

1. **Two had chunks over `block_bound`.** Those chunks had values from 1e6 to 1e25, and every real state matched the reference. So they were test steps, as in the earlier passes.
2. **A fourth and a fifth flip in one run gave 64,** where the first three were rolled back. sbx then takes them for a mistake in the program. The same command went on, and ended right.
3. **One was refused after a wipe.** The wipe had emptied its output folders too, and it had no fingerprint, which the manual demands then. The archive was left alone.
4. **One had four manifests in a store,** on a machine that was cut off for good. The fourth was the anchor, which the checker does not know. `sbx verify` also gave 1 there, for a folder with no checkpoint, probably since its machine had lost power during the first start. Both real runs were whole.

One more job was refused, after two wipes and an old disk among three machines. That is beyond the promise, and the checker excuses it.

### Searches in the last changes

These ran on commits from ddb66cd9 to 13f90404, each aimed at one change.

| Change | Search | Outcome |
| --- | --- | --- |
| Going back for an overdraft | 67 runs whose level was raised near a save, a stop, a kill or the end | All within the tolerance, and their sums had each step once |
| The twin's draws | 108 sheets with a fed mode, stopped 299 times after their last step, some onto other boxes | No miss |
| The kick of a faded run, which is still one draw | 791 damped sheets whose error rises and falls again. The first pass of 48 was over the tolerance | All 48 started over. The worst that passed had 0.44 tolerances. We had expected misses |
| The audit's round-off and other boxes | 202 new seeds of its own search, with 116 over their limit | No miss |
| The audit's early end, until half of the run | 379 new seeds, with 149 over their limit | No miss |
| Silent sources | 24 runs with late and sampled sources | The bits of 39c2c1c9. All 120 resumes with a changed late source were refused |
| Repeated tables | 90 programs | Two sent the same values in other blocks, and got noise. One was refused for a field that rests. The manual now states both |
| Branches and archives | About 100 histories with wipes | Two needless refusals, below |
| The typical link | One job on 19 machines with capped links, and one killed | Traces within 2e-6 |

- A finished run's copy gave 0 with its own archive, and was refused after a wipe. "Let a copy that took no step resume from its own archive" mended that.
- A copy's new archive lacks the stages that it has not yet opened. That is open, as `copy_stopped_before_a_later_stage`.

The shortened manual was compared with that of 39c2c1c9, but for the plan, the glossary and the pages of figures. It had lost three limits, which are back, and no upgrade step.
The tutorial worked from its second part on, and so did the short trial of the elastic page. Two of the tutorial's counts were stale, and are mended.

Not tried this time: strides and looks by the star other than in the load, teams' overdrafts, FFTW's swaps of tables, the demo, MPICH, Slurm, C and Fortran clients, and `round_off` under faults.
