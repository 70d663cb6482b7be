# The fault campaign on 0.6

A model ran it with seed 7. [The campaign's page](../tests/faults/README.md) has the counts and commits. By `transposes` it ran whole at 1d5c459d, and 22 of 806 failed.

## Seventeen failures of the campaign's own

No limit, timing, workload or seed changed. The model that wrote these changes also ran them. A second has been asked to check them, and had not when this was written.

| Scenarios | Cause | Change |
| --- | --- | --- |
| Six of `*/thirty_restarts/*` | A machine that returns can have two folders, and its claim moves the old files into the new one. The checker took a move for a file that was never synced | A move of a file that this store already holds publishes nothing. Any other is still caught, as a new doctored journal shows. A first try still judged a moved manifest as new, and failed |
| Four of `cut_pair_in_a_restart/*/lasts/*` | The spare kept the run under `runs/`, where the checker saw none of its copies | The judge finds the run there, and holds it to the same rules |
| Three of `disk_under_the_waiting_state/*/none` | `memory_factor = 1` now goes raw, as the changelog says, and the judge demanded lossy blocks | The fault must still strike, the log must say why the run is raw, and it must have the uncompressed run's bits. By `edges` the limit stays the tolerance: a first try demanded equal bits there too, but the cut of the modes leaves 5e-5. No scenario now has both lossy blocks and a fault that is sure to strike |
| `out_is_full`, `out_fails_on_one_machine` | The machines write `reached` if the folder cannot, and the judge called it a stray | It counts as a record, like the roster |
| `kill_all_in_restore/survey`, `kill_second_in_restore/survey` | A node now reads the roster too, and met the trap that was meant for a rank | That trap holds only ranks |

They then passed by `transposes`, on the product of 25cf3a27. The limit by `edges` was set last.

## Five that stay open

No fix was tried, for lack of time. None lost a save.

- **`replaced_restore_wakes/manifest_read`,** by all three routes. A start is paused at its first read of a manifest, before its claim. A newer job claims number 2 and saves. The first wakes and claims number 3, where it should end with 66. The newer job ends with 70, and so does the first, whose disks the scenario's trap still holds. It looks like [this bug](bugs/start-that-slept-in-its-first-look.md), by a look that comes before the one that was mended.
- **`disk_under_the_waiting_state/hung/usual`.** `Disks::perform` gives a hung disk no more work, and `~ScratchCopy` asks only once for its file to be removed. So, by reading, `parked-*.draft` stays until the next start.
- **`slow_machine_is_replaced/processor/0`.** A machine that ran a twentieth of the time was replaced for "a link 293.8 times slower". The host was overloaded. The cause is unknown.
- **`run_of/acoustic/thirty_restarts/always`.** After 30 restarts the audit found the results too faint, and the run started over at a tolerance of 6e-4. Whether that was needed is unknown.
- **`two_passes_restart_after_every_save`,** by `fft` too. Saves came every few steps, and not every 20, so it restarted 168 times. Only 22% of the blocks were lossy, for the 25% that is demanded. The likely cause is the exact test steps of so many starts.

## Hard inputs

`hard/plate/*` has steel in water, one cell to each side of a cut. `hard/onset/*` has a source 1e7 times louder than the one before, near step 150. Each takes eight scenarios.
All 16 passed by each route, with a worst state error of 7.9e-4. A first draft took 1,000 steps where the judge expects 800, and failed for that. They were not tried on 0.5.

## 50,000 steps with faults

`long_run` of `bench.workloads` is a closed box of 64^3. It ran at 25cf3a27 with `compress = "always"`, on four nodes and a spare in namespaces, and saved every 1,000 steps.
A machine was killed at step 6,000, one killed and wiped at 16,000, one paused for 15 s at 26,000, one cut off for 15 s at 34,000, and all were killed at 43,000.
It ended with 0 after 5 restarts, and sent 31 times fewer bytes. Against the uncompressed run, the worst of ten states was off by 6.9e-4, for an estimate of 9.4e-4 and a tolerance of 1e-3. The traces were off by 9.6e-5.

## The demo

`scripts/demo` passed at 25cf3a27, through its killed node. It sent 22.7 times fewer bytes, with an error of 1.3e-4 for an estimate of 1.8e-4.

## The results that the campaign's page gave until 0.7

These are runs of `scripts/faults --seed 7` with 6 or 7 jobs, on 9 to 19 cores of a host with 32 and a load of 45 to 120. The nodes of a scenario share that host.
The commits lack this version's last fixes. Apart from `hard/*`, only 480 scenarios depend on the route. No saved data was lost, and no answer was outside its tolerance.

| Route | Commit | Ran | Passed | Failed |
| --- | --- | --- | --- | --- |
| `transposes` | 1d5c459d | All 806 | 784 | 22 |
| `fft` | 1d5c459d | 480 of 480 | 468 | 12 |
| `edges` | 25cf3a27 | 480 of 480 | 473 | 7 |
| `hard/*`, by all three | 25cf3a27 | All 48 | 48 | 0 |

By `transposes` that is 38,282 saves, 1,876 restores and 3,848,853 exchanges, in 66 minutes on 9 cores. The worst state error was 8.9e-4.

Most failures were [the campaign's own](campaign-of-0.6.md), and are mended. `two_passes_restart_after_every_save` still fails:
a few of its 43 starts are exact, since the cut of the edge modes does not fit in the second pass's tolerance.
`slow_machine_is_replaced/processor/0` has blamed the link on an overloaded host, and `run_of/acoustic/thirty_restarts/always` has taken a second pass. Both passed when last run, with no fix aimed at them.

A later sample of 290 of the 801 scenarios ran at 125534c7, with `--seed 811 --laplacian fft`, and 288 passed. Both failures are mended.
At 298811e6, one scenario of each of 144 kinds ran with `--seed 7 --laplacian fft`, and only `two_passes_restart_after_every_save` failed.
