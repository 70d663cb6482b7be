# The launcher: a PMIx server in a keeper process

## Problem

Ranks must be restarted on other machines without ssh or a scheduler, in a fraction of a second, and
nothing of a dead node may linger.

## Options

| Option | Outcome |
| --- | --- |
| Run `mpirun` from a leader | Not built. It needs a remote shell, and is a single point of failure |
| The PMIx server inside the node | Not built. Each restart would tear a job out of the library with ranks killed in mid-fence, and a fault in it would cost a vote |
| **A keeper process for each incarnation** | Chosen. A fresh server each time, at the cost of one `exec`. 16 ranks on 8 nodes start and end in 0.43 s, against 0.53 s under `mpirun` |

The keeper also solves cleaning up: it outlives a killed node, sees its socket close, and kills all
its descendants. Files in `/dev/shm` needed one more step, since a kill of the process group takes
the keeper too. A detached shell waits on a pipe from the node and removes the folder.

## Details that mattered

- **No map of host names.** Open MPI uses loopback only towards a peer whose host name is local, and
  PMIx derives locality from the same names. So each rank is described by itself, and all machines of
  `sbx run` are called 127.0.0.1 while sharing no memory.
- **A PMIx name for each job and incarnation.** Open MPI admits a TCP peer by that name, and ranks on
  one host reuse ports from 1024 up. The first version called every job `sbx.1`.
- **The pulse is a shared page,** not a message: a store or two a step, no thread and no socket in
  the library, and `sbx supervise` and `sbx status` read the same page.
- **The option parser never sees the program's arguments,** since it takes `[1,2]` for a list.

## Wrong guesses

- `sbx run` adopted orphans so that it could kill everything on Ctrl-C. That killed the shells which
  clean `/dev/shm`, and a test found the files. It now kills only the nodes.
- `sbx supervise` took the two seconds that `mpirun` needs to end for a stall, when tested with a
  short limit, and so retried bad input. It now waits for the launcher once a rank has gone.
- `Run::progress` counted as progress. A client that spins on it while waiting would have hidden any
  stall, so long work has its own call.
- "The store is untouched" after bad input conflicts with votes that are synced before any rank
  runs. `sbx run` takes them back, as it knows that every node is gone. A lone `sbx node` cannot
  know that, so there `node.votes` does change.

## In full, as the manual had it at 3ea2fa0d

The manual now keeps only what a user needs. These are the finer rules and the figures that it left behind.

### sbx node

```
(umask 077; head -c 32 /dev/urandom | base64 > secret)    # once; copy it to every machine with scp -p
sbx node --members @members --self $(hostname):7000 --ranks 4096 --spares 8 \
         --store /local/shot7 --secret-file secret -- sbx-wave shot7.toml --out /data/shot7
```

Give the same command on every machine, apart from `--self`, and always from the same current folder. Giving it again resumes the job, and a
node that is started again rejoins. A first start waits for all members for four times `--timeout`, or half of `--wait` if that is less.
It then does without as many as there are spares, but at most half of the members less one: one of four or five, two of six or seven.
So it needs them all if there are under four, and also if a store has pieces but no votes. Later starts need a majority.
If all had the same command, and it has since changed on only some, those with the old one and those with the new ignore each other.
A bare majority of nodes that have all just started first waits half of `--wait` for more.
A resumed job runs on the machines whose stores have the newest pieces, wherever they are in the list.

| Option | Default | Meaning |
| --- | --- | --- |
| `--members` | | `HOST:PORT,...`, or `@FILE` with one a line. The same order everywhere, a rack's machines together |
| `--self` | | This node's entry |
| `--ranks` | | The total, spread in order and evenly. If a loss leaves under two ranks a machine, the others keep theirs, and share the lost ones. Rank 0 is always on the first |
| `--spares` | 0 | The last members stay idle until needed. Keep them under half |
| `--store` | | A local folder, one for each node |
| `--secret-file` | | At least 8 bytes. A file that its group or others can read or write is refused: `chmod 600` it |
| `--machine` | `--self` | The name in messages and manifests |
| `--timeout` | 5 s | A node that is silent for this long is dead. A new link gets twice as long, and four times from 256 members on |
| `--wait` | 120 s | How long to wait for a majority, for as many machines as a checkpoint has copies, or for those that hold the only checkpoint |
| `--stall-timeout` | 60 s | Ranks that are [stuck](../docs/failures.md#stuck-ranks) for this long, and for ten real steps and ten test steps, are restarted. Each failure adds as much again |
| `--max-failures` | 5 | This many failures [without progress](../docs/failures.md#when-a-job-gives-up) end the job |

Over 128 members the three default times grow: 2 times at 1,000, and 2.7 times at 4,000.
SIGINT takes only that machine out.

### Stops

SIGTERM or SIGUSR1 to one active node stops the job with a checkpoint of every `Run`, also of those that run side by side. The signal
may pass a script around the ranks, or kill it. Ranks outside a `Run` get it only if no `Run` takes the stop. [Teams](../docs/cluster.md#teams) wait for each other.
If a failure cuts the stop short, the code still says whether the disks are needed:

| The run | The launcher |
| --- | --- |
| Has no archive | Exits with 75. The same command goes on from the last checkpoint |
| Has an archive and a checkpoint | Starts the ranks again, which archive it and stop. If they cannot, it exits with 70 |
| Has an archive, and steps but no checkpoint, or has finished and is not archived | Exits with 70 |

A stop ends with 70 if the ranks neither step nor save for an hour, or for 60 times `--stall-timeout` if that is longer.

If an earlier job has left a checkpoint that its archive may lack, a stop that no `Run` takes gives 70 until the first step. `sbx supervise` looks in `SBX_STORE`.
A store that gives no answer for 10 s counts as such.
A stop also gives 70 if a finished run beside it is not archived, or one that a restart has skipped.

### Exit codes

Every node that is in touch at the end exits with the same code. Its last line names the cause, or the machine that has the results.
A node that was out of touch leaves when it hears of the end, and does not join the next job. If most nodes are killed and come back
with other environment variables than the rest have, all exit with 70. Variables that a login or a batch system sets do not count.

| Code | Meaning | Retried |
| --- | --- | --- |
| 0 | This node saw every rank finish | |
| 64 | Bad input | Only [without spares](../docs/failures.md#when-a-job-gives-up) that have just joined |
| 65 | The run may be outside its tolerance | Never |
| 66 | Another job has the store | Never |
| 75 | Stopped on a signal or the wall-time limit, or for a second pass | Give the command again |
| 70 | A rank halted on a damaged block, a lost peer or failing disks. Or too few machines within `--wait`, repeated stalls, or a stop that could not save | A rank's, up to `--max-failures`. The others are final |
| Any other | A rank's own code, or 128 + its signal | [Twice](../docs/failures.md#when-a-job-gives-up), if it is a bug that repeats |

An abort for a fatal error of Open MPI counts as 70, whatever that error's number. A rank has also failed if it skips `MPI_Finalize`, or an `MPI_Init` that others call.
The code of a rank that uses libsbx counts even if a script around it exits with 0. Behind a script, a kill after `MPI_Finalize` looks
like `_exit(0)`, so the ranks are started once more after either.

### What the ranks get

They get the node's environment and output, no input, and:

| Variable | Value |
| --- | --- |
| `SBX_STORE`, `SBX_MACHINE` | `--store`, `--machine` |
| `SBX_INCARNATION` | The number of this start |
| `SBX_MEMBER` | This machine's place in `--members`, from 0. Copies go to machines that are far from it |
| `SBX_JOB` | A name that lasts over the job's restarts, and changes when you give the command again |
| `SBX_JOB_START` | A number that grows with each of those restarts |
| `SBX_JOB_ROLL` | A file in which libsbx lists the runs of each start. Files whose paths start with its path also last as long as the job |
| `SBX_STARTED_AT`, `SBX_MEMBER_WAIT_S` | The node's start in Unix seconds, or the job's if that is earlier, and `--wait` |
| `SBX_PULSE` | A folder in which libsbx shows its progress |
| `OMPI_MCA_btl_tcp_if_include` | The interface of `--self` |
| `OMPI_MCA_mpi_yield_when_idle`, `OMPI_MCA_opal_event_include` | `1`, `epoll` |

Your own `OMPI_MCA_` variables win, but for `pmix_base_async_modex` and `pmix_base_collect_data`: all addresses are exchanged at the start. Open MPI chooses the network between machines; only TCP has been tested.
Ranks are not bound to cores, and cannot use `MPI_Comm_spawn`. They die with their node, even after SIGKILL.

A restart keeps `SBX_JOB` if a node that ran ranks, or half of all members, lived through the failure. After a power cut
of every machine it is a new job, so a store that sbx cannot compare then needs a fingerprint.

### Limits

| Limit | Value |
| --- | --- |
| Network | IPv4; one TCP port a node, one on loopback for its own ranks, and any port between ranks |
| Members; ranks; ranks a machine | 32,768; 1,048,576; 4,096 |
| Descriptors | libsbx raises a rank's soft limit to 1,024 and two for each rank, as far as the hard limit allows |
| Neighbours | Linux knows 1,024 hosts of one subnet by default. For more machines, raise `net.ipv4.neigh.default.gc_thresh3` |
| A message | 64 MiB; 64 bytes until the sender is authenticated |
| Security | Keyed BLAKE2b on each message, and no encryption. MPI's traffic is not authenticated, so it needs a trusted network. No message carries a command. The port on loopback admits only processes that know a name made from the secret |
| Versions | Protocol 10 on all nodes. `node.votes` is format 6, and formats 3 to 5 are read whole. On stores with format 1 or 2, the first start needs every member |

### sbx supervise

```
sbx supervise -- srun --kill-on-bad-exit sbx-wave shot7.toml --out /data/shot7
```

It runs the launcher again after a failure or a stall, with the same codes, `--stall-timeout` and
`--max-failures`. It sees only the ranks on its own host, so don't run it on a login node. If a rank on another host
works alone for long outside a `Run`, where it cannot call `still_working`, raise `--stall-timeout`. It stops as a node does, by SIGUSR1 to the ranks on its host. The launcher gets that signal once none of them has been in a `Run` for 10 s.

The ranks get `SBX_PULSE`, `SBX_PULSE_EVERY_S`, `SBX_JOB`, `SBX_JOB_START` and `SBX_STARTED_AT`. It has Open MPI pass these to other hosts, with
your own `SBX_` variables apart from `SBX_MACHINE`. `srun` and MPICH pass on the whole environment, unless you tell them not
to.

Launchers and pipes can lose exit codes, so it takes 64, 65, 66 and 75 from the ranks themselves. If the launcher returns 0, any
other code of theirs counts too, and so does a rank on this host that died before `MPI_Finalize`. A rank states the code that it exits with, and a `Run` its own errors.
Before `MPI_Abort`, or before the first `Run`, call `sbx::note_exit`. It is tested on one host with Open MPI 4.1 and 5.0, MPICH 5.0 and Slurm 22.05.

`srun` can return 0 when it has launched nothing. So a start in which no process has loaded libsbx or imported `sbx`, on any host, counts as a failure with 70.
For a program that does neither, give `--without-libsbx`.
