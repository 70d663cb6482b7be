# Five slips that no exact test sees

Four programs break a stated rule and end with a wrong answer, and so does a small flipped bit in an exact run. A model that had written none of the checks tried to refute the claim that no library can see them.

A refutation is a test that refuses the slip and passes every sound program. A sound *twin*, which shows sbx all the same things, rules one out. No such test was found, so [the manual](../docs/accuracy.md#what-sbx-cannot-check) states the rules.
Two of the arguments were too strong, and are narrowed here. Each figure is of one run.

## A clock that no start reaches

[The argument](bugs/clock-in-a-resumed-sweep.md#why-no-test-sees-clock_beyond_every_start) stands. If no process makes the call at which the clock fires, the solver with no such source is a twin.

| Further idea, not built | Why it fails |
| --- | --- |
| Write-protect all other memory during a step | Sound steps write scratch arrays, and MPI writes its own state |
| Demand that this memory is the same after two equal calls | The earlier search found four such counters in a sound step with one `MPI_Sendrecv` |
| Save the whole process, so that the count goes on | That cannot resume on other ranks, or across MPI's connections |

## A stale ghost, whose NaN is dropped

The argument stands. I ran the slip beside a twin whose output reads the next cell, which is no ghost. Their padded arrays had the same checksum after all bodies, on 2 ranks and in the resume on 3.
The slip gave 0 for 5, and the twin was right.

| Further idea, not built | Why it fails |
| --- | --- |
| Trap each read of a ghost | A sound output may copy or scale the padded array, and drop the ghosts later |
| Call the body twice, with other values in the ghosts | Its result is a file or a print, which sbx does not see. The second call would also write twice |
| Refuse ghosts that are stale at a save | The twin's are just as stale |

## Modes with their axes exchanged

The argument was that an image of the surface makes the same calls. But sbx also sees the values, and **these two can be told apart.** Between 2 and 3 ranks the slip's image differed by 81%, and a sound image of the surface by 0.
So a resume on other boxes could go back one checkpoint, take those steps again, and compare the images.

That test is not exact. A lossy run has other noise on other boxes, and a solver's own sums over ranks round otherwise. A sound body may magnify either without limit, by a threshold, a phase or a time of arrival.
An image has no bound, so no limit on the difference passes all of them. The test would also repeat an interval at each change of ranks, and all steps if only one checkpoint exists. It was not built.

The other way is to demand `in_space` of every square image beside an FFT. That refuses sound programs, in the very restart that follows a lost machine.

## A Python sum that is bound anew

The first script used the held loop. Under `solve`, [the watch on names](bugs/sum-rebound-through-a-second-name.md) refuses its plain port, where the body says `image = image + u`. One more name gets past it:

| Body, from step 15 on | Steps 1 to 20 | After a resume, step 30 |
| --- | --- | --- |
| Slip: `total = image + u`, then `image = np.clip(total, 0, 1e9)` | 210 | 360, for 465 |
| Twin: `total = first + f(u)`, then the same line | 210 | 465 |

`first` is the protected array, and `f` works the later terms out from the state. Both arrays had the same checksum in both programs, after all bodies of the first start.
So values and names cannot tell the two apart. Only the code can, and whether a result depends on a variable is undecidable.

Unbinding the name between bodies would show whether the next one reads it. But a sound body may read only its shape, or reuse it as a buffer.
The present watch already errs that way: it refused a twin that began with `image = np.zeros_like(image) + first + f(u)`.

## A small flip in an exact run

This one can be seen, at a price. Taking every step twice shows any flip that changes a result, and doubles the run. It also refuses sound steps that do not repeat their bits, such as one with an OpenMP reduction.

[The sum of the steps](summing-every-step.md) is far cheaper, but holds only for a linear step. An exact run need not be linear, and its sum could not tell a flip from round-off in the last bits.
Memory with error correction does this job, so the manual asks for that. [The energy watch](nothing-between-steps.md#what-it-costs) has the measured misses.
