# What the fault campaign found

The harness and the checker were written by a model that wrote none of the product, from the design
and the manual. It read the source for file names and formats. [docs/fault-tests.md](../docs/fault-tests.md)
describes them. This file records the choices, each bug, and each time that a test was the one at fault.

## How a fault is aimed

A save of the test's size takes 50 to 100 ms, and most of its stages under 1 ms. The host's load was
40 to 200 on 32 cores.

| Option | Verdict |
| --- | --- |
| Watch `events.jsonl`, then kill | Not built. The harness can be descheduled for longer than a save, and no event marks a sync or a rename |
| Crash points in the product | Not built. It puts test code in the release, and tests only the points that the author thought of |
| A preloaded library that holds a chosen system call | Chosen. It works on the release binaries, and the run cannot get past the fault |

The same library appends every write, sync, rename and deletion to one file. Appends are ordered, so
the checker needs no clock, and it can say what was durable at the moment of each report. A kill
cannot show that, since it keeps the page cache. This journal found the one bug that lost data.

## Bugs in the product

### A restart deleted a checkpoint before its replacement was saved

Checkpoints A and B were saved. A crash left C's pieces whole and its manifest on one machine. The
restart chose C, which is allowed, and pruned A before it had written C's manifest to a majority. For
that moment only B was saved. Losing two disks of four, the one with C's manifest and B's partner of
it, left nothing to read: exit 64, where the promise is the loss of one checkpoint at most.

No run had failed. The journal's rule against early deletion fired in a random mix, and
`two_disks_wiped_while_adopting` was written to turn that into a loss. It lost the run for one pair
of disks in three.

Fix: the restart prunes older checkpoints only once the adopted manifest has its majority.

### A replaced job asked to be run again

A job that woke after another had taken its stores often reached its next snapshot before the library
noticed the fence. Its staging folder had been renamed, so it failed with "No such file" and exit 70.
That code means "try again", so a supervisor would have restarted it, and it would have taken the
stores back from the job that replaced it. Seen in four of the five `replaced_job_wakes` scenarios.

Fix: a failure to write a result after the staging folder has gone is exit 66. Two of those scenarios
now run the old job under `sbx supervise`.

### `sbx ls` and `sbx export` refused a spare's store

`sbx export stores/*` failed outright if one store held only votes, as that of an idle spare does.
Seen in `kill_idle_spare`. Fix: such a store counts as an empty one.

## Where the test was wrong

No limit, seed or workload was changed.

| What failed | Why the product was right | What the test does now |
| --- | --- | --- |
| The last checkpoint was "deleted too early" | A run that ends on a saved step saves it again, and the twin replaces it | Requires the newest and the one of an earlier step to stay |
| So was a grandparent, after a crash | A newer manifest was durable on a majority; nobody lived to report it | Takes "saved" from the journal's syncs. The bug above still trips it |
| So was a checkpoint with no readable manifest | It had been passed over, loudly | Allows that only after `checkpoint_passed_over`, and counts the loss |
| A woken job "wrote a manifest" whose pieces were gone | The journal records a rename before it is tried, and the fence failed it | Ignores attempts in a folder that a successor has renamed |
| Neither half said "no majority" in 12 s | It says so after four timeouts, and no time is promised | Waits for the line, so the split lasts longer |
| Two starts shared a number after all disks were rolled back | Blocks carry the count of restarts, which went back with the disks. The incarnation did grow | Judges the blocks before and after the rollback separately |
| No save followed the restart after a hung rank | `mpirun` sends SIGCONT a second before it kills, and the woken job finished in that second | Holds the first start's later saves, so that the restart has steps left to take |
| `second_job_takes_over` depended on the second job starting in time | Nothing kept the first job from finishing before the claim, and then there was nothing to fence | Holds the first job's piece writes from step 700 until the second has started |
| A first start never reached the stage `claim` | It makes the folder by another rename than a later start does | Has a stage for that rename |
| A node exited with 70 after a cut had healed | The job ended half a second after the healing, and a node that is away at the end is documented to do so | Requires every live node to be back in the job before it lets the run end |
| A fenced job never ended, in 2 of 12 runs | Its ranks had exited. `mpirun` was stuck in the probe's `write`, which called `malloc` from a signal handler | The probe leaves pipes and sockets alone |
| Nodes hung after a clock jump and a kill | libfaketime 0.9.10 shifts the absolute times of monotonic `timerfd`s, so Asio's fails with `EINVAL`. A three-line program shows it | Passes `timerfd_settime` straight to the kernel |

The hang took two wrong guesses: that a killed rank held libfaketime's shared semaphore, and that its
threads raced on the monotonic clock (0 bad readings in 300,000). The stuck node's timer, in
`/proc/PID/fdinfo`, gave it away.

## A second reading of the last corrections

A model that wrote neither the product nor the tests read four changes, and then ran seed 3 once.

| Change | Verdict |
| --- | --- |
| The hung rank's first start is held | As strict. The hold is at the distance where `running` already had its trap, and a restart and a later save are still required |
| The probe leaves pipes and sockets alone | As strict. They never had a path under the watched folder |
| `finish` waits for every node's return | Stricter about rejoining, and exit 0 is still required. No scenario now has a node return just as the job ends |
| `second_job_takes_over` holds the first job's writes | As strict. The first job must still exit as fenced, and the second finish within every promise. Up to step 700 the claim races with live saves, as before; a later claim meets a held write, which then wakes in a store that it has lost |

## A third reading: the gate, third copies and forgotten votes

Another such model read every test that changed between `43e913d` and `2748b8c`.

| Change | Verdict |
| --- | --- |
| The probe's stages, `all_disks_full` and the held first start use the gate's paths | As strict. Each pattern meets the same call as before. The two later moments of a deletion, and the gate's removal, had no stage and now have |
| The checker takes a rename into the gate for a deletion | **Weaker.** It ignored a replaced start's attempt, where a deletion that succeeded had been judged. The probe now records each rename's outcome, and a replaced start's must fail |
| The check for strays covers drafts | Stricter. It now also finds the gate of an earlier start that ran |
| The checker of blocks reads windows of exchanges | As strict. The recorder counts a window's exchanges one by one, so a skipped one still shows |
| The checkpoint judge owes the parent after a restart and a change of machines | Stricter in when, **weaker** in what: it took the parent from the manifest under test. After a save it now uses its own record again, and all schedules pass |
| The simulated disk, and the planted bugs at their new paths | Stricter. A rename between folders can be half lost with the power. All nine bugs are found |
| The membership judge excuses a node only for rounds that it may have forgotten, and only for a pause that outlasts the faults | Stricter. Two views of one round pass only if they have the same members, which passed before, and every disk has forgotten |
| Amnesia: ranks that were started again may step, if all were started equally often | No older schedule uses this mode, so nothing was lost. Ranks that hang could show no false success, so it tests more. That old and new ranks never step together is assumed of MPI, not shown. The mode demands no finish |
| Two jobs on the same members | **Looser than it had to be.** It excused double votes even on kept disks, and the second job could fail. On kept disks it now has every check, and must finish if enough nodes are awake. 21,000 seeds pass |
| `teams_test` expects one team on a machine | **Weaker.** Teams have grown, so no test has two on one machine. A trial with two (56 x 56 x 1,900, `SBX_COMBINE=1`) delivered every block |
| The ledger's, record's, policy's and fuzzer's tests, and the golden tape | They follow the new formats and calls. No limit moved |

`planted_no_catching_up` is caught first by seed 2,925 of 3,000, so a small change of timing may lose it.

68 scenarios were added, for second passes, the box's mean, the gate, third copies, a node that sleeps into
the next job, relays in rounds and relief. They found no bug in the product. A solver that skips the mean's
correction in its first step after a restart fails `resume_around_the_mean`. These tests were at fault:

| What failed | Why the product was right | What the test does now |
| --- | --- | --- |
| A run of two passes left "stray" snapshots | The second pass had replaced them, but the parent checkpoint still lists them | Allows the pieces that the parent's manifest lists, and no others |
| A piece "appeared before its sync" in `second_job_takes_over` | The successor had claimed the store and moved the open draft, so the sync had another path. The rename failed | Dates a takeover from the claim's rename, not from its sync, and requires later renames to fail. The same journal was judged again |
| The new check of gates found an empty one | A start that is overtaken in its claim makes a gate, and never uses it | Looks for the gates of starts that ran |
| The new demand that a second job finishes failed with one of three nodes asleep | A restarted node needs answers from over half of the *others* | Demands it when that many are awake |
| `resume_around_the_mean` lacked snapshots | The scenario changed `--out` half way | Keeps it |

## A fourth reading: the third's own corrections

A model that wrote none of them read these. After the one tightening, 75 scenarios passed with seed 1.

| Change | Verdict |
| --- | --- |
| Strays may be pieces that the parent lists | The old check was wrong: the parent of step 700 needs three snapshots of the first pass. The new one was **weaker**, since in any run it excused a snapshot that the newest manifest had dropped. It now excuses only those of steps that were given up |
| A takeover dates from the claim's rename | The old check was wrong: `Store::claim` closes the old gate before it syncs. The new one is stricter, since every later rename must fail. A doctored journal now has one succeed between the claim and its sync |
| Only the gates of starts that ran are strays | Right, and stricter than before there was such a check. An overtaken claim fails after it has made its gate. A file in any gate is still a stray |
| A second job must finish only if over half of the others are awake | Right. `docs/cluster.md` already had that rule, and the condition is exactly it |
| `resume_around_the_mean` keeps its `--out` | As strict. When the folder is changed, only the abandoned one lacks snapshots, of steps that its run never took. The new one has all ten, bit for bit |
| A record from separate machines was judged again, against a reference with the same snapshot steps | Sound in method: the checker demands every snapshot of the reference, so other steps fail whatever the product does. That check is unchanged, and ten states are what promise 5 asks. The record is not in the repository, so this reading could not repeat the judgement |

## A fifth reading: places that were used before

A model that wrote none of it read every test that changed between `e2bc9ec` and `47bcb7d`.

| Change | Verdict |
| --- | --- |
| `makes_up_for` in the checkpoint judge | The old order was wrong. Stricter about fewer steps of another run, but **looser than it has to be**: any further checkpoint passes, even one that a replaced start wrote and nobody reported. One that is older than what is owed should pass only if the judge once confirmed it. With that, the five named seeds and 2,000 schedules pass, on both kinds of disk |
| The swap test waits for six swapped steps, not one | **Weaker** in when, and stricter about a crest. The watch needs five, so the test could demand that. Nothing tests a save within those steps |
| The trial tests of `test_stores.py` | One was only renamed, and two are new. The refusal's test does not look at the archive afterwards, and the branch's compares no traces. Neither loses a machine |
| The others | Added cases, and test functions with a new optional argument. No limit moved |

47 scenarios were added: a trial's checkpoints under kills, one store for two machines, the moves into `superseded/`,
snapshots that a second pass drops, and a spare that returns at the end. The check for strays no longer excuses a
snapshot of a pass that was given up, and the last manifest may list none. `branched_trial` first forked at step 80,
where the run rightly fails its audit and counts 80 steps more than the judge expected. It now forks at step 400.

### Losing rank 0's machine let a shorter trial replace the run

A trial resumed from the run's archive at step 400, and left step 403 there under a higher start number. The run had
saved step 540. With `--out` local and rank 0's disk lost, no mark named the run's own checkpoint, so the restart took
step 403 without a word and deleted step 540, whose manifest three machines of four held. It did so even after a start had
restored the run's own. The answer was right. Four of 360 scenarios failed so with seed 91, at a load of 31 to 78.

Since `4fa7507` the run's own checkpoint is the newest that most machines hold, and needs no mark;
[operator-mistakes-stores.md](operator-mistakes-stores.md#a-trial-displaced-the-real-run) has the reasoning. `branched_trial` was not changed.
All 360 scenarios then passed with seed 92, its eight among them.

## A sixth reading: the fifth's changes, and the fix

A model that wrote none of them read the tests of `9e96622`, `4fa7507` and `0395a88`.

| Change | Verdict |
| --- | --- |
| The check for strays | Stricter. It lost its one excuse, and gained a demand on the last manifest |
| The stage `summary` names the rename's source too | As strict. The old pattern would also have met the move into `superseded/`, which now has its own stage |
| `reuse`, `spare_returns_at_the_end` and `same_store` | Only additions. No older scenario's limits, timing or workload moved |
| The swap test throws within five steps, not six | Stricter, and the least that the watch allows. A save within those steps is still untested |
| The trial tests compare the traces, and look at the archive | Stricter |
| `makes_up_for` takes an older, further checkpoint only if it was reported (`4fa7507`) | Stricter for older checkpoints, and the same for the others. But it was wrong, since promise 1 defines *saved* by what is durable. In schedule 17328 a job is replaced before it reports step 35, and a later start rightly takes that over step 31 |
| It also takes one whose manifest is durable on most of a start's machines (`0395a88`) | **Looser** than the row above, by that case, and still stricter than before the fifth reading. It counts manifests only; the restore has to read the pieces. The 2,000 schedules and eight named seeds pass on both kinds of disk, and all nine planted bugs are found. Of the three new seeds only 17328 was traced |

No test takes over a further trial through that trial's `--out`. Tried once, without faults, it resumed from the trial's
step and gave a lossless run's bits.

## A seventh reading: a crash of mpirun lost a fenced job's code

At `1555d4c`, with seed 93 and a load of 17 to 87, 359 of 360 scenarios passed, in 258 s. In
`used_out_replaced_job_wakes/state_aside` the replaced job rightly called `MPI_Abort` with 66, but Open MPI 4.1.4's `mpirun`
then died of SIGSEGV in `PMIx_server_finalize`. The answer was right, with no violation. But `sbx supervise` would have
taken such a crash for a failure, and run the fenced job again.

Since `572c25f` the ranks leave their code in the pulse page, and `sbx supervise` uses it if the launcher dies of a signal.
It sees only the ranks on its own host. With the same seed, at a load of 18 to 90, all 360 scenarios then passed, in 288 s.
The seed does not fix the timing, and a scenario that passes keeps no log, so that run does not show that the crash came again.
The fix's own test in `test_launch_supervise.py` forces one, after code 64; none does so after 66.

Models that wrote none of them read these changes, one those of `1555d4c` and another that of `572c25f`.

| Change | Verdict |
| --- | --- |
| The simulation's judge holds a restart to each checkpoint that it is owed, and the trial's test in `test_stores.py` also loses the newest (`1555d4c`) | Stricter |
| `used_out_replaced_job_wakes` runs the replaced job under `sbx supervise` (`572c25f`) | As strict. The old test demanded a clean exit of `mpirun` itself, which sbx cannot answer for. The stages, draws, limits and checks are the same, and the job must still end with 66. A rerun would find the finished run and end with 0, so the scenario now catches that too. It newly accepts a launcher that dies of a signal after a rank has stated 66, and the supervisor would reap a rank that outlived `mpirun` |

Other scenarios still demand an abort's code of plain `mpirun`, and can fail through the same crash.

At `1555d4c` a run on 8 separate machines also lost power twice, with no violation;
its figures are below.

## The first release's runs, as its manual gave them

### On separate machines

Two runs were made once each, at commit `4fa7507`, on 8 two-core virtual machines under `sbx node`. Each
is `marmousi_closed` on 16 ranks at 25 MB/s a rank. It spends its whole error budget in 4,000 steps, with
a checkpoint every 40 steps, ten snapshots and no spares. They were judged as in
[Checking a run of your own](../docs/fault-tests.md#checking-a-run-of-your-own), with `--stores` and `--run-file`, against an
uncompressed run. The checker found no violation, no saved checkpoint was lost, and every surviving node
exited with 0. [release-1-scaling.md](release-1-scaling.md) has the faults at 1,000 machines.

#### Power loss

With `compress = "always"`, the probe held a save at a chosen stage. Then a machine's processes were
killed without closing their connections, its disk dropped its unsynced writes, and its node was started
again. The record of events and blocks was kept on another disk.

| Power lost on | Held at | Last save that it had logged | Resumed from |
| --- | --- | --- | --- |
| Rank 0's machine | Pieces of step 520 written, not synced | 480 | 480 |
| One machine | Its manifest of step 1,000 written, not synced | 960 | 1,000 |
| One machine | Step 1,480 just reported | 1,480 | 1,480 |
| All | Pieces of step 2,120 written, not synced | 2,080 | 2,080 |
| All | Manifests of step 2,680 written, not synced | 2,640 | 2,640 |
| All | Step 3,320 just reported | 3,320 | 3,320 |

The losses were real: unsynced drafts were gone. The record has 100 saves, 17,612 exchanges that agree by digest,
and 246 sampled blocks within their bounds. Another 17 exchanges lack some rank's record and were not judged.
The worst state error is 8.6e-4.

A further such run, at commit `1555d4c`, lost power on rank 0's machine with the pieces of step 1,040 written but not synced,
then on all with the manifests of step 2,680 written but not synced, and resumed from the last saves, of steps 1,000 and 2,640.
The checker found no violation in 101 saves, 16,432 exchanges, 290 sampled blocks and ten states, and the worst state error is 8.4e-4.

#### A pause, a split and a destroyed machine

This run used `compress = "auto"`.

| Fault | Until the ranks were restored | Resumed from the last save, of step | Machines after |
| --- | --- | --- | --- |
| One machine paused for 14 s | 6.7 s | 560 | 7 |
| Three cut off for 24 s, that one among them | 6.9 s | 920 | 5 |
| Rank 0's machine destroyed, with its piece of step 2,880 written and not synced | 8.8 s | 2,840 | 7 |

The record has 96 saves, 16,430 exchanges that agree by digest, and 239 sampled blocks within their bounds.
Another 34 exchanges were not judged. The new rank 0 wrote all ten snapshots, and the worst state error is 8.4e-4.

### Checking a run of your own
### The launcher

With the default timeouts. The host is a 32-core virtual machine that other work kept at a load of 100 or more.

| Case | Result | Method |
| --- | --- | --- |
| Start and end of 16 ranks on 8 nodes | 0.43 s; `mpirun` 0.53 s | `sbx run -- fake_solver`, median of 7, at real-time priority |
| Silent machine to next step, 16 machines | 7.2, 7.2 and 10.6 s | Network namespaces, `fake_solver`; the timeout is 5 s of it |
| 300 nodes on the host | 0.25% of a core and 44 descriptors each | Idle ranks; no false death |
| Simulated, 1,000 and 10,000 nodes | 5.6 and 5.7 s to recover; at most 54 and 62 contacts with an eighth cut off | `membership_test --gtest_also_run_disabled_tests`; MPI's start is taken as 0.3 s |

[release-1-scaling.md](release-1-scaling.md) has the runs on 8 to 1,000 separate machines.

## After 0.2

| Fault of the product | Found by | Now |
| --- | --- | --- |
| `sbx-acoustic` took a needless second pass, with no fault at all | `run_of/acoustic/terminate/every_process` | Mended; the scenario is unchanged |
| A restart in a second pass, on other ranks, led to a third | `two_passes_kill_all/500/saved`, `two_passes_stop/360/snapshot` | Mended; the scenarios are unchanged |
| A read of a frame whose holders were only away said to start over with new stores | A log of `both_holders_away` | Mended, and the scenario checks the advice |

These rules and scenarios were wrong for the new design. Their author made the changes, so they need a second reading.

| What failed | Why the product was right | What the test does now |
| --- | --- | --- |
| `clocks_jump` ended with 75 | The clock had passed the wall-time limit. A stop is now heard during the checks, before the one save that the scenario waited for | Requires the 75, gives the command again, and then requires a restore and a later save |
| `two_passes_drop_snapshots` found more in `superseded/` | All snapshots of a pass now move aside when it is given up | Requires exactly their names, and the bytes of those that it has seen |
| "A pass that was given up kept" two sets | `sbx.identity.answer` and `sbx.identity.steps` describe the problem | Excuses these two items only |
| "The stores still hold" replaced sets | The parent checkpoint lists them | Allows just the pieces that the parent's manifest lists |
| The last checkpoint's error was over what it declared | The last step had been restored and saved again, so the snapshot is two codings away | Adds the declared norms of the checkpoints restored at that step. With none, the rule is as before |
| `run_of/elastic` | The program has lost `--own-loop` | Runs it on `solve`. The held and the client's own loop moved to `strings.c` |
| `in_the_exact_pass/cut/0` had no second pass | Its one growing string was so mild that a twin passed it now and then. The error was 0.23 of the tolerance | The string grows by 0.008 a step, not 0.006 |

The new scenarios had mistakes of their own. One killed the ranks of a machine that was drained and had none. One counted waits by an
event that does not tell two apart. One took a rank that the probe holds for hung, but that rank reads the probe's rules, which is work.

A paused machine once ran on with no restart. The campaign's shell had exited in that second, and the kernel sends SIGCONT to an orphaned
process group that has a stopped member. That is the likely cause, so start a detached campaign with `setsid`.

## A job that ended before the awaited save

`disks_die_between_saves/frames/mpirun` failed once in that way. The test was wrong. A trap holds a save's disk call, the steps go on, and saves that fall due meanwhile are skipped, as the manual says.
Kept arrays make the steps wait for a save, but a few small frames do not. In a run that passed, a step took under 2 ms and a save that mended copies 0.38 s, so the saves went from step 440 to 660 of 800.

A save needs the stepping thread, so the probe cannot hold that until the save ends. It now slows the exchanges more and more, from the 80th after the last save. The faults, limits, seed and workload are the same.
With each death's syncs held for 2 s, the checker saw 3 saves after a death before, and 13 after. That did not bring the failure itself back.

## A fault that never struck

`disk_under_the_waiting_state/hung` failed once by FFTs with seed 11, since no call met its fault. Its record shows that the restart wrote no scratch file at all.
The checks now keep their copies in the memory that compression will use later, and only the rest goes to the disk. The same seed passed at another time, so whether any does depends on the run.
The test was wrong. It now leaves compression no memory, so that the fault must strike. The old workload stays as a second variant, which must keep every promise whether or not it strikes.
