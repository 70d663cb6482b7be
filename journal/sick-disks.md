# One sick disk

## The problem

Five faults stopped or crippled a job that had all it needed to go on. They were found by running the release as an
operator would.

| Fault | The release |
| --- | --- |
| One disk takes 2 s for each `fsync` | Every save took 12 s, and an 8 s run with six snapshots had not ended after 240 s |
| A disk fails or hangs, then its partner dies | 40 starts, then 70, with the parent whole |
| Failures come just faster than checkpoints | No save ever |
| A solver that is seldom inside sbx | 9 to 19 steps for a tiny checkpoint |
| Replaced ranks wake | They deleted files in a store that the successor had left out |

The rule shared with the launcher: a fault that follows one machine is that machine's. The library goes round the
machine while it can. Where it must halt for one machine's sake (no thread can start; rank 0's disk, with the
output folder, has failed), it says so through `pulse::unfit`, and the launcher leaves that machine out.

## Slow disks

The release knew only "hung", after 30 s. A slow disk never gets there, and every round waited for the last reply.

| Option | Verdict |
| --- | --- |
| A shorter fixed patience | Where every disk is slow (a busy Lustre), no save would succeed |
| The coordinator stops waiting once a majority has replied | Replies come up a tree in one message, and paced copies make the time of a round meaningless |
| Patience that doubles on failure and decays | Oscillates where all are slow, and after one common hiccup it misses a slow disk for a long time |
| Swap the machine at once | Needs a spare and a restart, for a machine whose CPUs are fine |
| **A brisk attempt, and a patient one only if too many fail** | Chosen |

The brisk patience is ten times the median machine's longest stall, and at least 0.5 s. Each manifest's replies bring
the stalls, so it costs no round. A round may do without a quarter of the disks, and never without one that the
copies or the majority need. With two machines there is therefore no brisk attempt.

The verdict "slow" lives with the rank that owns the queue, so the coordinator keeps no list. A slow disk refuses
pieces and manifests at once. It still gets logs, prunes, rosters and marks, which are harmless when late. A manifest
is not: by then its pieces may be gone. It returns once a probe, a synced write of 8 bytes, ends in time. A sync of a clean
folder would not do as a probe, since it costs nothing on a slow disk either.

A start synced each level of the store's path in turn, eight or so. They now go side by side.

Measured in the campaign (`slow_disk`, 800 steps with ten snapshots, a crash and a restart, at a load near 15):

| Each sync | `sbx node` | `mpirun` |
| --- | --- | --- |
| 2 s | 15 to 17 s | 17 s |
| 10 s | 24 s | 73 s |

Under `mpirun` the roster must wait for every disk, since no vote vouches for the start. That is what is left.

## A sick disk, then its partner

Two waits came in a row: 30 s to call the disk hung, and 20 s for holders. The second now counts from the start, with
at least 5 s left for a launcher to act. The endless restarts were the launcher's: a node whose disk had failed went on
saying that it might hold pieces. From the kill to the restored parent now takes 26 s (four scenarios).

## Failures faster than checkpoints

Young's and Daly's interval needs the mean time between failures, which would have to be stored, and a start that dies
before its first save stores nothing. Halving the interval for each fruitless start needs six starts to get from 600 s to 10,
and forgets at the first success.

Chosen: once failures have been seen, save early, and then whenever the start has grown half as old again. It
needs no estimate, loses at most a third of a start's work at any rate of failures, and costs about 16 more saves for a
restart at the default interval. The first version began at 2 s, halved for each fruitless start. With starts that lived
well under a second it needed 15 starts for 4 saves, since each success reset it. The first interval is now also divided by the
number of restarts.

## Seldom inside sbx

A save was nine rounds in a row, and each message waited for the receiver's next visit. A thread that calls MPI is ruled out.
Running the log's rounds beside the others leaves three before the save counts. The rest comes from lingering: a rank whose
longest absence is over half of its step stays for up to two such absences in each save. The ranks have just met in the
save's reduction, so they linger together. The measure takes the smaller of the last two steps, because coding the piece is
itself a long absence. Pacing also kept a small piece to one packet a step, so such a rank may send 10 MB for each second away.

Steps from the save's beginning to its report, for 32 KB on each of four machines under a solver that sleeps, at a load of 80:

| Step | The release | Now |
| --- | --- | --- |
| 10 ms | 20, 19, 19 | 7, 2, 2 |
| 50 ms | 13, 17, 19 | 0, 0, 0 |
| 300 ms | 13 | 0 |

## Deleting after a pause

The gate fences only stores that the successor reaches. An order to prune that lay in a socket during the pause looks
fresh on waking, so no deadline in the message helps. A lease by the clock alone would never hold for a solver with long
steps, and the disk would fill. So the lease is on time awake: a thread ticks, and a missed second breaks it. A round first
renews it on every machine, and deletes only if all answered. The one call that was under way when the process stopped can still end.

The watching thread cost two failures in the campaign: on a machine with 48 MB a thread could not start, and the error named
no machine. Starting a thread now reports the machine as unfit.

## Events

Syncing every line would be eight more syncs a save. Only starts, saves, warnings and ends are synced, with the log's name once.

## In full, as the manual had it at 3ea2fa0d

The manual now keeps only what a user needs. These are the finer rules and the figures that it left behind.

### Failing disks

Copies that are meant for a full, failing, hung or slow disk go elsewhere. A disk is slow if it stalls for half a second, and for ten
times as long as most disks. Saves do not wait for it until it has recovered, unless over a quarter of the disks, or
one that a majority needs, are affected. A start still waits for a few syncs of each disk.
If full disks would fail a save, frames and states give up their extra copy: first the run's own, then those of one other run after another, with their kept arrays.
After that, what this start has repaired of other runs is undone.
The third failed save in a row halts the run with 70. So do over 512 MiB of a rank's frames and kept arrays that wait for the disks.

Kept arrays, traces and frames are written once, and sbx then looks after their copies:

| When | What it does |
| --- | --- |
| In each save | Replaces the copies on failed, hung or slow disks, and those found damaged. It waits for a slow disk that holds over 256 MiB of frames |
| After each save | Reads old copies again in the background, in turn, and about as much as was just written |
| At the run's end | Reads and mends them all. It exits with 64 if frames cannot be read, or 70 for anything else |

A kept array with no good copy, in the archive either, fails every save.
