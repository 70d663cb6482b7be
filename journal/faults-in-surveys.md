# The fault campaign for surveys and old pieces

Version 0.3 passed 649 of the campaign's 651 scenarios, and still gave wrong answers in surveys and lost data. Every scenario had one `Run`,
and the check of promise 1 looked only at a save's own pieces. A model that wrote none of the product added 145 scenarios and that check.

## The promises, and what holds the record against each

| Promise | Check | Scenarios |
| --- | --- | --- |
| Promises 1 to 4 hold for each run of a job | The journal of disk calls is split by run, and each part is judged as a lone run's | `survey*` |
| Each shot gets its own answer, within the tolerance | Every answer of every start, against NumPy on the input that was sent: frames, last state, traces and kept arrays | All with the new client |
| A later run gets the same input after a restart | Its initial state and sources, bit for bit | `*/chained/*`, `*/migration/*` |
| A finished shot stays finished | It begins at its last step in each later start | `survey_killed_again_and_again`, `survey_on_other_machines` |
| A stop and the clock belong to the job | Exit 75 before another shot ends, and no step lost | `survey_stop`, `survey_wall_time` |
| Runs in turn resume from one cut | The steps that `begin` returns, and the image. A refusal fails too | `in_turn_killed`, `*/in_turn/*` |
| A second pass takes everything back | The image, the frames and the kept arrays | `survey_second_pass` |
| Every listed piece is on two working disks | At each reported save, from a copy of its manifest and lists | All; `disks_die_*`, `disk_dies_in_a_survey` |
| No exit with 0 while a result cannot be read | Every copy is read at the end | `old_piece_rots` |
| No `keep` is lost | Each is recalled | `first_keep_of_a_start` |
| A verdict saves early and on a stop, and is progress | It ends, though no start lives for a third of it | `verdict_outlasts_failures` |

## Choices

- **The client records, and NumPy judges.** The older clients are compared with an uncompressed run of sbx. In a survey that run could
  share the mistake. A chained shot is judged on the input that it really got, so no tolerance is added up.
- **A run is found by its starts' names,** which appear in its stores and in its output folder. The checker thus knows nothing of
  how a machine lays its runs out, which was being rewritten at the time.
- **A save must know of a disk that died before it began,** since it writes to every disk. It need not know of rot. That is judged at the end.
- **A lossy checkpoint is decoded in each shot.** A run's last one is now lossless, so the old check of promise 2 no longer saw any rounding.

## The runs

All have seed 26, on five cores of a shared host at a load of 25 to 70.

| Build | Scenarios | Time | Failed |
| --- | --- | --- | --- |
| 0.3 | 142 | 461 s | 70, one of them by a race in the scenario |
| 0.3 | That one, mended, and the other three of `verdict_outlasts_failures`, two of them in an earlier form | | All 4 |
| 9c3281b | The 111 with no runs in turn | 386 s | 13, by my mistake below |
| b10e936 | The 34 with runs in turn, and one more | 105 s | 10 |
| 4c05cdb | Those 34, the 13, and 5 others | 168 s | 7 of the 34 |
| 13a28f4 | The 34 | 119 s | None |

On 0.3 each kind failed: images off by up to 2.3 times their norm, saves with one working copy, no checkpoint after three losses,
exit 0 with rotted pieces, missed stops, a lost `keep`, refused chains, shots side by side that fenced each other, and verdicts with no end.
On the later builds no answer was wrong. The worst state error was 8.9e-4, and the worst image error 5.9e-4.

**The one fault of the product:** the younger of two runs in turn reported a checkpoint as saved before the elder had committed that cut.
After a kill it went back further, with no word. It now reports it only once the cut counts (bdfad13).

## My mistakes

- One dead disk showed nothing on 0.3 for kept arrays, which have three copies. All holders but one must die.
- The first `keep` was not lost while the client also had a series, since that delays the save.
- A few receivers never make an old piece: under 64 KiB, traces stay in the state. The scenario has 320.
- I decoded every manifest in the stores, also the stale ones of a machine that had been left out. Only the last one's parent is owed.

## Older scenarios that were changed

- **`slow_machine` was wrong.** It forbade any restart, though the manual promises to go on without a machine that slows the steps by over
  2 times. It now allows one change, which must name that machine alone and lose no step. With the seed that had failed, it
  named the machine at step 242 and went on from 244.
- **`two_jobs_race/0` failed in `mpirun`,** which could not make its scratch folder, before any of sbx had run. Each job now has its own.
  A race there is only the likely cause: 700 starts of `mpirun` in shared folders, some with a delayed `mkdir`, did not show it again.
- **A new output folder no longer finds a store by its fingerprint.** Scenarios that change the folder now take its mark along, and none
  of its results. Another job's stores are stripped of the names of their folders, so that they still compete.
- **A finished and archived run may drop its parent.** The checker allows it only if that start saves no later step.
