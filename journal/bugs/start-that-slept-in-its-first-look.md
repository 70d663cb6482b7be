# A start that slept in its first look ended the next job, and then itself

The fault campaign found it, in `replaced_restore_wakes/manifest_read` by `fft`. It had passed there by `transposes`, by luck.

**How it showed.** A restart under `mpirun` was paused as it read a manifest. The same command was given again, resumed, and saved. The first then woke and took the stores.
The second ended with 66 for that, and the first with 66 since the second had taken `--out`. Nothing was lost, but no job was left.

**Cause.** A start looks at the stores before it claims them, so that a refusal changes no file. It took its number from that look. Both starts had number 2, and a random id decided which was the later.
The look can also last minutes with no pause, while it waits for absent machines.

**Fix.** Just before its claim, a start asks the stores for their owner again. If another has taken its number, it ends with 66 and has changed nothing. With the launcher's newer vote it takes the next number instead.
A pause within that last round trip can still end both jobs. The fence holds in either case.

| Option | Why not |
| --- | --- |
| A store refuses the same number once its holder has a roster | The output folder has no roster, and is claimed at the same time. Two starts that race could also each lose some stores |
| Order the ids by the clock | They have 32 random bits, and need them |

**Test.** `Refusals.AStartThatSleptInItsFirstLookLeavesTheNextOneAlone`, which failed before the fix.

**Cost.** One more listing of each store at a start.

**A test that was wrong.** The extra messages moved the random numbers of the simulation, and seed 228 of `SlowDisk.RandomSchedulesKeepThePromises` then drew a new history. One disk of three was full from the first start, and
never got a file. A second was wiped. The last start asked for `SBX_FORCE_START`, which the test allowed only after two losses of data. No start could tell those disks from two wiped ones that had handed the run on, so the refusal is needed.
The test now counts a disk that was full before its first file, and still has none. It still demands that the refusal changes nothing, and that the forced start then finishes.

**The scenario fails again, for another reason.** The first guess was that a start forgets a pause between two of its looks. A change that kept the owners from the first look did not mend it, and was dropped.
The first manifest is now read before any run exists: `find_stored_problem` reads it on machines whose `--out` has no claim. The trap held just those three of four. A job that is paused there has not looked at the stores as a start, so it counts as the later job.
With one `--out` for all machines that read is skipped, and the scenario passed, also with 0.6. To mend it, the owner that this search saw must reach the claim.

**That is mended too.** The search notes the owner of the output folder, and the run's claim finds it there. If another start has taken the folder since, and no launcher has voted, this one ends with 66. The scenario passes.
