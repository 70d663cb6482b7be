# A slow network and a kill in one command

sbx gains nothing on loopback, so a trial on one host showed nothing. `scripts/rig` caps links, but needs a checkout, and ends the job when a node is killed.

| Option for `sbx run --rate` | |
| --- | --- |
| Pace sbx's own messages | The program's MPI calls, a raw run and the copies of checkpoints would be uncapped. It would time a model of a link |
| One token bucket on a private loopback | All ranks have one address there, so the nodes would share one link |
| Call the rig | An installed sbx would need Python and the benchmarks |
| **A namespace for each node, on a bridge** | The rig's network, with its MTU, bursts and queues |

`sbx run` holds the namespaces by descriptors, so there are no helper processes, and nothing outlives the job. The rig stays, since the fault tests cut and heal its links while a job runs.

A user who is not root gets a user namespace. Mapping that user to root, as the rig does, would make the program believe that it is root. With the ids unchanged, `ip` and `tc` lose their rights at `exec`, so they get `CAP_NET_ADMIN` as an ambient capability. It is dropped before the nodes start.
We ran that as an unprivileged user, whose ranks had no effective capability. With `--rate 10` on three ranks, the run timed its links at 35 MB/s together, and with `--rate 25` on four at 103 to 108.

`--kill` waits for a `checkpoint_saved` event and not for a time, since a new user cannot know when the first save will come.
