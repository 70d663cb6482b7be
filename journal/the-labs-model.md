# A model of the lab's job

**The problem.** Each scaled case held one part of the lab's job: a snapshot, the traces, a copy to the archive. Nothing ran them together, from the first step to exit code 0, while machines fail.
`tests/faults/scenarios/lab.py` does. [Its ratios](../tests/faults/README.md#the-model-of-the-labs-job) are in the campaign's page. Models wrote it.

## What it found

None was a loss or a wrong answer. Each kept the job from ending, and each showed only once the one before was mended.

| Where | What |
| --- | --- |
| Any long output | [Kept work was no progress](bugs/saves-after-a-fall-back.md), so the 41st loss ended the job |
| A snapshot's step | [A turn outlasted its start](bugs/a-turn-outlasted-its-start.md) |
| The verdict, a stop, a restore, a second allocation | [The archive held each of them up](bugs/the-archive-held-up-the-labs-job.md), in five ways |
| The audit and the verdict | [They did little but save](bugs/a-verdict-only-saved.md), in two ways |

## Results

These are single runs with seed 1 and `"fft"`, on seven cores of a host with a load of 80 to 105.

| | `sbx supervise` | `sbx node` |
| --- | --- | --- |
| 0.7 | Gave up with 137 after 48 starts, at step 396 | Was at step 399 after 64 starts, and was ended there. A slightly harsher model gave 70 |
| Now | **Passed** in 658 s, with 49 machines lost | **Passed** in 1,142 s, with 76 |
| Its state's error, for a tolerance of 1e-3 | 2.1e-4 | 2.1e-4 |
| Its first allocation, as a share of the limit | 0.72 | 0.85 |

The pass under `sbx node` was begun before the last change to the model, which spares the disks from the last step on and not from the run's end. A line added to its record switched the wipes off at that step.
A run of the final code was in its last test after 63 starts when time ran out. 0.7 never reached the steps in which the two differ.

One more run under `sbx supervise`, with wipes up to the run's end, gave 0 and the right answer after 58 losses. Its first allocation took 1.19 of its limit, and it showed [a false alarm of the checker](changed-tests-of-0-8.md).

## Changes to the model

The first draft was harsher than the lab wherever a size or a count does not scale. Each of these changes came after a run that had not ended, so each makes the model easier.

| Draft | Now | Why |
| --- | --- | --- |
| Victims drawn at random | The one that has lasted longest | Among four machines the same is drawn twice in a row, unlike among 1,000 |
| A loss every 12 s | 10 s after the start's checks, or after its claim if they take longer than that | The lab's restart takes a sixth of a period. The host's load and the few links stretched it to over half |
| Each loss wipes a disk | Only during the steps | One disk is a quarter of all. A restore from the archive never ended. In one audit the repairs fell behind until a checkpoint was passed over, after four wipes with no restore between them |
| The archive at 2 GB/s, like `--out` | At 10 GB/s, the top of the lab's range | A piece is a quarter of a checkpoint, and one of the result took longer than a start. The lab's takes a 50th of one. The copy of a result still outlasts several starts |
| Its syncs share the rate | They go one at a time | A piece has one or two syncs, so all four ended together |
| A stall timeout of 0.29 periods | 0.6 | It adds the time of one MiB in the archive, which the lab would not notice |
| Each allocation has 20 periods | The second has the lab's 411 | A restore, a reading and a stop's margin take more than 20 |
| Exact positions | The nearest nodes | Every trace of so small a box has a near field, and those doubled the traces' bytes on rank 0 |
| At most 80 losses | 200 | It only bounds a failing run |

It is stricter in one way: the first allocation must end with 75, and the second with 0.

## What it leaves open

- **An archive of 1 to 5 GB/s** is modelled only by `slow_archive_test`. It would need 16 ranks or more here.
- **An audit on links of 100 MB/s is close to the limit.** A checkpoint with a test state is seven times a step's. With a disk wiped in each period, its restore took 0.4 to 0.8 periods and its save 0.6. Such an audit had not ended after 14 starts. A spare in the lab takes as many bytes on its one link, though the other repairs spread out.
- **A stop can outlast its limit.** The model reports the ratio, and kills no job there. Its first limit is only about three times a stop, and an end that reads its archive hears no stop meanwhile.
- **The last test drained three of five nodes.** Four machines' first segments of 1 MiB took longer than a start, so seven starts left no note. It ended on the other two. The lab's segments take a second or so.
- **No machine is lost while only the nodes work,** since a victim must have ranks.
- A reading of the archive loses its last wave to each failure, which is up to half of a start's work.
- A finished copy to the archive counts as a save's time, so the next saves of that start are at least twice that far apart. That was read in the code, and not measured.
