# Checkpoints that keep the preload library's speed

## The problem

A model that tried 0.6 timed Incompact3d at 81 s alone, 41 s preloaded, and 140 s once a loop of tasks gave it checkpoints. Some 170 test steps bought no bound, and real steps were slower too.
`no_test_steps` should have been the answer, but under `block_tolerance` the preload library [refused it](bugs/node-numbers-got-noise.md): only test steps could tell a field's calls from those of node numbers.

## The measurement

Incompact3d 4.1, its Taylor-Green vortex at 65^3 for 150 steps, on four nodes of `sbx run --rate 100`, on four cores of a busy host. A step has about 230 all-to-alls. The port protects six arrays, saves every 50 steps, and has `block_tolerance = 1e-5`. *Preloaded* is the unchanged program at `SBX_RELATIVE_ERROR=1e-5`. Times are of the whole command.

| | s | Fewer bytes |
| --- | --- | --- |
| Alone | 89.2 | |
| Preloaded, in turns with the rows below | 51.9, 53.5, and for the last row **54.5, 57.3, 59.3** | 4.8 |
| With checkpoints: the survey on real steps | 56.7 | 4.0 |
| And stray calls take any like plan | 64.0, while the host was busiest | 7.5 |
| **And the script waits for step 2** | **51.7, 56.8, 56.4** | 4.0 |

A fourth run of the last row had no partner. Its steps slowed from 0.4 s to over 1 s, with the same bytes, and our time limit stopped it at step 114, after about 90 s. The host's load was near 70, and we did not trace it.

The last kinetic energy was within 2.1e-9 of the plain run's when preloaded, and within 2.8e-9 with checkpoints. The dissipation was within 3.2e-8 and 5e-7.

## The three changes

**Real steps take the survey.** Whatever is the same on all states is the same on real ones, so real steps find every fixed value that test steps find. They may find more: a field at rest looks like a table.
So a call stays with MPI until it has changed between two steps with the same arguments, and one that has not is looked at in four steps of each doubling. A run with no store now does the same, and so takes no test step for this. The refusal has gone.
Dropping the survey was not chosen. [Each chunk's list of whole numbers](bugs/indices-that-follow-the-state.md) cannot see indices beside a loud float32 field, nor a call of coefficients.

**A step that leaves its script goes on compressing.** Plain steps then took 260 ms, against the preloaded 330, since each place has its own history. But every fifth step tests the divergence after each of its three stages. All later calls then came to another call's place, and most went raw: 570 ms.
Under a bound on each block no noise was priced for a place. So after the first mismatch a call votes a digest of all its ranks' arguments, and takes the next unused plan with that digest. Such steps took 390 ms, and plain ones 295, since `auto` now chose the slower and tighter coder.
A digest that a fixed or mixed call shares is never lent. A collision costs only time, as each rank still compares its own arguments. Under a run's tolerance such calls stay raw, as before.

**The script waits.** The first step is one of the odd ones. The survey began again, the script was made of a part of the calls, made anew in step 4, which is odd too, and twice more. Each costs 0.5 to 1.4 s and all histories, and the first 15 steps took 10.6 s for 5.
The first script is now that of step 2. A call that the survey releases later asks for a new one only if the script's own step had it.

## What is left

Transposes in the output task go raw, where the bare library compresses them. Here that is 230 ms in every tenth step, and the better histories pay for it. A program that spends most of its exchanges there would fall behind.
A smaller case with `--kill 1` resumed from step 50 on a spare, and its last energy was within 5e-9 of an unbroken run's. On overloaded cores it shrank its bytes only 1.8 times, before the kill too, and the unbroken run 3.5 times. We take that for `auto`'s choice, but did not trace it.
A large array that is transposed in each step and never changes stays raw too.
