# Listing the sources at a restart

Written by a model. The code is `source_watch` and `late_sources` in `src/verify`, and the tests are in `tests/run/source_list_test.cpp`.

## The problem

Each restart asked every rank for the amplitudes of every step. That showed that the stored steps had these sources, and that all ranks agree on the steps to come.
On 480 machines it took 6.8 s for 2,000 steps. With 16,384 sources, 50,000 steps and eight ranks a core it took 23.5 s on one host, and awaited 392 sums over all ranks to hear a stop.
On 132 machines, with 50,000 steps, it was 14 s of a restart's 16 s of checks.

## The design

The store has one sum for each step's amplitudes. A launcher's restart of a run with over 2,048 steps now does three things.

| When | What every rank lists | If any rank's sum is not the store's to 1e-11 |
| --- | --- | --- |
| At the start | 128 stored steps, 128 more of those in which a source fired, and the next 16 | The whole list, as before |
| Three steps before it needs them | The next 16 steps. Their reduction runs in the background | The whole list, before that step is taken |
| Before the run ends, after its verdict | All steps, once | |

On other boxes it must also show where the sources act, so it needs each one's first step. Those are the steps with an answer in the store. It lists them and the steps before them, where it took two whole lists.
If any source then lands in another group than the store's, or any answer differs, it takes the whole list after all.

A user's resume, a finished run, and a run whose sources may come from another run's new results still list all steps at the start.

### Why it detects no less

- No step is taken until all ranks have shown the store's amplitudes for it, or else the whole list has been made. So a rank with a stale file, a value that is not finite and another count are refused before the step that has them. No such step is saved or given to `after_step`.
- An edit of stored steps that the sample misses changes no step of this start. The state is that of the problem which the job began with. The run cannot end until the whole list has passed, and the store stays good.
- An edit of steps to come passes as it did, but only once all stored steps have been compared. [The store now learns of it](bugs/restart-took-up-new-sources-unrecorded.md).
- All ranks call `sources` for the same steps, so it may be collective.

What has changed is when a refusal comes. An edit of a few stored steps is refused at the end, and one rank's edit of a later step just before that step.
A body may change what `sources` gives for past steps, so [a new start judges a late difference](bugs/muted-source-and-the-last-list.md).

Among the steps such a start would lose what the body has set. So [it is forced](bugs/muted-source-and-an-edit-to-come.md) only if a step to come and a restored one both differ, while the sample does not. Otherwise the run goes on, the store drops its sums from the first step that differs, and the new start comes at the end.
A body that rewrites both a step to come and an unsampled past one is refused after a restart. Any later restart would have lost its change.

## What it gains

The job is `sbx-wave` on 128 x 128 x 4 cells with 16,384 sources, 50,000 steps and four machines of one rank. A rank was killed after three saves. The figures are rank 0's, from the end of the restore to the first step, on a host with a load of 30 to 55.

| Restored near step | 0.7: collectives; CPU seconds | Now |
| --- | --- | --- |
| 2,500 | 184; 2.5 | 42; 0.11 |
| 25,000 | 444; 3.1 | 42; 0.04 |
| 46,000 | 445; 2.7 | 42; 0.13 |

| Change | Gain by itself |
| --- | --- |
| The sample and the look ahead, with the next row | 242 and 439 collectives fell to 46, and 2.9 and 3.1 CPU seconds to 0.15 and 0.03 |
| `Offset` takes the steps after the last firing one in one product | Not timed apart. It added 16,384 numbers for each stored step. The amplitudes move by about 1e-12 of their size |
| Only the first steps of the sources on other boxes | 485 collectives and 2.0 CPU seconds were nearly all the two lists. They now have 2 steps for each onset |
| Sources that fire together share all of their wavelet's work | With the sums of `Offset`, 0.12 CPU seconds of a restart fell to 0.06. The bits are the same |
| A whole list's gaps between two looks for a stop grow with the ranks, up to 0.5 s | Not measured. It acts only on over 123 ranks |
| The scan for amplitudes that are not 0 has 16 chains | Not timed apart. The prototype halved a first start's list with it and two other changes |

It costs one more call of `sources` for each step that a restarted job takes, and a background sum of 32 numbers in every 16 steps. The start that ends the run makes one whole list, and first saves its last step if nothing else has.
A `sources` that must replay from step 0 to go back does so every 16 steps, where it did so at each save.

The main job on 108^3 cells took 2,400 steps with three ranks killed, once with a move to fewer machines. Its traces were at 0.05 of their limit, and its verdict was `balanced`.

## What lost

| Option | Why not |
| --- | --- |
| A machine's ranks divide the steps to come, and compare the steps taken at each save | The prototype. It took 2.4, 4.1 and 8.1 s at steps 2,500, 25,000 and 47,500 with eight ranks a core, so it still grew. It broke a collective `sources`, and `after_step` could see a step that the next save refused |
| Time the list again as it goes, and widen the gaps | The prototype had 34 to 70 sums for 393. But a stop came 18.5 s late once sources fired again |
| Each rank holds its own step to the store's sum, with no look ahead | A rank that differs cannot learn whether all do, so an allowed edit would end the job |
| Keep the amplitudes that were listed ahead, and take the step with them | It spares the second call, but changes the run of a `sources` that reads what the body sets |
| Batches that grow with the steps taken | A stop waits for a batch, and no timing of earlier lists bounds a later one |
| `Offset` sums each distinct wavelet once, and not each source | It would spare the replay of the firing steps, 0.06 s. But what is left of a wavelet may be pure round-off, and a store holds each source to its own scale. Stores of 0.7 could be refused |

## What is left

- A first start and a user's resume list all steps twice, and a resume with no test steps lists all stored ones.
- A whole list among the steps hears no stop, since those steps are not saved. It comes only after an edit.
