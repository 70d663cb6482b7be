# A loop with a body is lossy only once it has declared its inputs

## The problem

In `medium_changed_and_put_back`, `after_step` pumps the speed for 100 steps and puts it back. That amplified the noise to 25 times the tolerance, with exit code 0.
[No occasional test step can see it](bugs/edit-undone-between-two-looks.md), and sbx does not know what memory a step reads.

## Options

| Option | Why not, or why |
| --- | --- |
| A test step after every body | It is certain, but more than doubles the run, and parks the state in every step |
| Take a wave pair's `c2_dt2` as the declaration | It leaves out the sponge and the sources' places |
| **The program names its inputs, or is exact** | One pass over them for each step. A program that says nothing is slow and right. The script, unchanged, now has an error of 0 |

## Where the comparison stands

| Choice | Why |
| --- | --- |
| It is started before a step and finished after it | An input often changes on one rank, as a source's place does. A local throw leaves the others to a timeout and another exit code. A blocking reduction would add a round trip to each step. So one step is taken on the changed input, and is neither output nor saved |
| It is repeated, blocking, before each save | A body that sets a factor once, at step 40, would be saved at step 40. The next start would not set it, and nothing would refuse that. A partner or a stop may also save a run outside its own `step` |
| It ends once an audit of the last step has passed | The verdict is then given, and a survey may set up its next shot |
| Under sbx's launcher, the first change goes back | A flipped bit in the medium would otherwise end a sound job as bad input. A restart reads the medium again |
| The checksums are taken before the restore | Test steps and `before_steps` come later, so their edits count as changes |

## A hole in the first design

A lossy store that resumed with no declaration was simply to go on exactly. But the stored steps hold noise, and a pump amplifies that as well.
Users would come this way: a refusal names the input, and they take its line out. So such a start also tests the step after every body, and a change has the run repeated exactly.
It is slow, and says so. `LossyStore.WithNoDeclarationIsTakenAgainIfTheBodyEditsTheMedium` shows it.
Such a run is also not "exact for good". That would drop the noise's prices, and the verdict on the stored steps would then be taken without noise.

## The checksum

Medians of 21 calls, in ns for each `float`, on a busy AMD EPYC. All give the same bits.

| XXH3 | 2 MiB | 128 MiB | |
| --- | --- | --- | --- |
| The library's plain call, as in 0.4 | 0.31 | 0.31 | |
| The library's dispatcher | 0.08 | 0.26 | Debian has it. conda-forge's 0.8.3 has neither the symbol nor its header |
| **The header compiled for AVX2** | 0.10 | 0.17 | One more file, and it works with any build of the library |
| The header compiled for AVX-512 | 0.08 | 0.22 | No clear gain for a third copy |

`sbx-wave` ran on 192 x 96 x 96 cells and four ranks, with a timer of the thread's CPU time around each large checksum. These are 1,000 steps less 200, in three runs each.

| | MB for a step | ns for a cell and a step |
| --- | --- | --- |
| 0.4: the state twice | 28.3 | 1.33, 1.33, 1.25 |
| Now: the state twice, and the medium | 35.4 | 0.59, 0.52, 0.54 |

The inputs alone add a quarter to the bytes, and AVX2 alone takes two thirds off the time for a byte. Without AVX2, as on aarch64, the checksums take a quarter longer than in 0.4.
The wall times of those steps say nothing, since the machine had a load of 45 on 32 cores: 3.3 to 4.1 ms for 0.4, and 3.4 to 7.5 ms now.

## Still open: a body that is edited between two starts

In `source_moved_and_back`, the body moves a source for steps 40 to 80, and the run ends at step 100. The second start would have moved it elsewhere, and extends the run.
With the place as an input, the first start is refused after step 40. With no declaration the run is exact, and still 659 times the tolerance from the edited problem's answer.

**No test can see it.** Take that second start and one that is not edited. Both resume at step 100, and sbx calls neither body for an earlier step.
From there the two make the same calls with the same values, and the store is the same. One must resume and the other must not.
Only running the body for steps 1 to 100 again tells them apart, and that is starting over: it has outputs, and may read each step's state.

| Attempt | Result |
| --- | --- |
| A digest of the program for every run with a body, and not only for one with `Bytes` | Not built. Both starts run the same file, and take the place from the environment. A digest of that too would refuse every resume in a new allocation |
| Test the step and its sources after every body of an undeclared run, and ask for a fingerprint if they have ever changed | Built, as one line. The script is refused, and so is its control. But a twin whose first start moves nothing is still off by 624 times the tolerance. That run of 100 steps also called the step 360 times, where the script calls it 160 times without the tests |

So the second closes one script and not its kind, and charges every program that has not added its line. It was left out.
