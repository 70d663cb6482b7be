# One rule for a piece's copies

## The problem

A fresh run kept its promises under random faults, and a run with a history did not. After one spare, three neighbours of 16 took a whole run.
Model testers found six such losses, and reading the code showed why. A save, a restore, `OtherRuns`, the nodes' mender and `sbx verify` each had a rule of their own, and none of them knew the promise on neighbours.

## The rule

After each save and repair, every piece has its number of copies. No rack has them all or, without racks, no row of under N/2 - 1 machines.

| Question | The one place |
| --- | --- |
| How many copies? | `Quota::of_kept` for a running job, and `Quotas` for a stored manifest |
| Do these holders suffice? | `Placement::meets` |
| Where does the next copy go? | `Placement::next_holder`: the group, the rank's machine, and then the state's shift or the holders' widest gap |

Both files lie in `src/store`, so that the launcher and the tools can use them. A piece that spares have exposed gets one more copy, and none is moved. Full disks waive the neighbours.

## Options

| Choice | Tried or considered | Outcome |
| --- | --- | --- |
| Whose ring judges a finished shot? | The repairing job's | **A new loss.** One job on 12 machines wrote all 12 into the roster of a shot of 4, and jobs on 4 then skipped it |
| | As many machines as its roster has | **A new loss.** A short job shrank the roster, and the ring never left one rack again |
| | **As many as it was saved on, its own first, and others if those share a rack** | Chosen |
| Whose settings give the number? | The repairing job's | A job on 1,000 machines would give a team's shot four copies, and `tend_stores` has no settings |
| | **The manifest's** | Chosen. Format 10 tells that a job was large. For 0.7's stores, four copies of the kept sets do |
| When does a rescued copy go? | At exit code 0, as in 0.7 | It deleted last copies |
| | Never | 13% more bytes stayed after one reboot |
| | **Once the stores have enough, or no member has the run** | Chosen. The mender now keeps a team's copies on the team's machines, whose ranks can drop them |
| When do shed copies return? | Never, as in 0.7 | Two losses took a shot long after the disks had been cleared |
| | At every start | Each start would fill the disks and empty them |
| | **If most disks have room for them and for six more states** | Chosen |
| What starts a repair without a restart? | Any disk that a save went round | Of 1,000 disks some are always slow, so nearly every save would list all shots |
| | **One that fails a patient test, at its 1st, 2nd, 4th... failed save** | Chosen |
| When does a repair give up? | After three rounds with a failure | Ten full disks in a row stopped it at every job |
| | **When no machine is left. A failed copy first has its sources read** | Chosen |
| The anchor's age | Steps over the latest interval, as in 0.7 | While the interval grew back, no anchor was due for nine saves |
| | **Saves, counted in the manifest** | Chosen. A start finishes an anchor that a failure has cut short |
| How does `sbx verify` know the ring? | The roster | A store does not know which of its names it has |
| | **An event `seated` in each store's log** | Chosen. It judges only a ring whose stores are all given |

The mender follows the rule only in where it puts a copy. It adds none to a piece that has its least number, since it cannot know a shot's ring, and the ranks follow soon.

## The test

`tests/checkpoint/history_test.cpp` finishes a shot, and runs another through 30 losses, wipes and reboots, half of the time with a slow archive. After each repair and save it tries every rack or row against the disks' files.
It also checks the anchor's age, the surplus, and that a second repair writes nothing. 0.7 failed all 32 seeds of its first form. `idle_runs_test.cpp` has one story for each way in which an idle run has come to lack copies.

## Costs

| What | Before | After |
| --- | --- | --- |
| Copies of a new state, over 30 losses on 64 simulated machines | 2.02 | 2.05 |
| The same in a large job | 2.42 | 2.29 |
| Copies of its kept sets | 4.00 | 4.08 |

Those are of the first version. In the test's 16 histories on 7 to 19 machines, 178,718 checked pieces had 18,328 copies over their number, which is 0.10 each.

- A start writes one more line to each log, side by side with `run_started`. Under `sbx node` it lists `rescued` after its first save and at its end.
- A repair reads the remaining copies of each piece that it adds to.
- A stopped run has two or three more manifests read by each job.
- The first job repairs 0.7's badly placed shots before its first step. No time was measured.

## What is left

- Finished shots are still repaired before a start's first step. `Cluster::top_up` makes no room and never throws for a short piece, so it can run beside the saves, as it does for the archive.
- `sbx verify` does not judge an anchor, or the places in a store that only 0.7 has used.
- A job with under three quarters of a shot's machines gives it only its least copies, and only if it can read all of it and one of its machines is empty.
- Damage to a copy of a piece that lacks none waits for that run's own command.
- A store that a repair has made gives no right to start, so a shot with too few of its first stores needs `SBX_FORCE_START`.
