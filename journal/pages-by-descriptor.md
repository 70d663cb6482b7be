# Ranks hand their pages over by descriptor

A launcher holds a stop until a rank's page shows an open run. The pages were files in /dev/shm, named after process ids. With no page the launcher held the stop for ever.
A model that tested 0.6 found four ways there: logind's `RemoveIPC`, a full /dev/shm, a container's own /dev/shm, and a container's own process ids. With the last, all ranks also shared one page.

| Option | Verdict |
| --- | --- |
| Keep each file open once it is seen | Mends only the cleaning, and only after the first look |
| Ranks with no page tell of each change on standard error | A second copy of the page's states, and the launcher still has no process to signal |
| Pass a descriptor down from the launcher | `mpirun` and `srun` do not pass descriptors on |
| The rank sends its page's descriptor to an abstract socket | Chosen. It needs no file system, and the kernel gives the rank's id as the launcher numbers it |

The page stays a file in the folder where it can be one, for `sbx status`, the shepherd, and an older launcher. Otherwise it is a `memfd`. Each end checks that the other has the same user.

An abstract socket belongs to a network namespace. A container around one rank shares the host's, or PMIx could not reach it. If all of a host's ranks have another, they count as on another host, and the stop goes to the launcher.

Left: after a cleaning, the job's list of runs and of stores is gone until the ranks next write it.
