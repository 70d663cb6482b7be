# Whom a supervisor blames

`sbx supervise` gets one exit code for a crash, a kill, a lost host and a failed login. It counted all but 137 in full, so a reboot of 15 s used up five failures in 10 s.

| Option | Verdict |
| --- | --- |
| Know each launcher's codes | Only for 205 of Open MPI and 9 of Hydra. 255 is also `MPI_Abort(comm, -1)` |
| Any start with no rank is a lost machine | A mistyped option would take minutes to report |
| Any start that reaches no run is one | So would a program that crashes as it reads its input |
| **A start with no rank, after one that had ranks** | Chosen. The command is then known to be sound |

Only the last was built. Such a start counts an eighth, as does one whose ranks stall asleep in `MPI_Init`. The pause doubles from 0.25 s to 15 s. After a reboot of 15 s, the job went on at its eighth start.

A host that is down at the very first launch still ends the job in seconds. Under Slurm the batch script then requeues it.
