# Counting failures across shots and spares

## Shots

Progress was the highest step, or saved step, of the whole job. The first shot of a survey set both to its last step, and no
later shot could pass them. A survey that crashed once in each of 24 shots gave up after 20.

| What counts as progress | Why not, or why |
| --- | --- |
| Steps summed over a start's `Run`s | A restart skips the shots that are done, so the sum does not grow |
| Any finished `Run` | A program that crashes after its only `Run` finishes it at every start, and would be retried for ever |
| Any new checkpoint | The same, for a program that names its folder after the time |
| A `Run` that took steps and was closed | A crash while a shot's results are written comes before the close, and the restart takes no step in that shot |
| **A `Run` of another name, once one has reached its end or a second has begun** | Chosen. Within one `Run`, steps are compared as before |

None of the others was built. The name is the checkpoint folder and the fingerprint. Two programs remain that this cannot tell
from their opposites. Shots with no name that are skipped at a restart look like one shot that is repeated, and the job gives
up. A name that changes with each start, with a crash after a finished `Run`, looks like a survey, and the job goes on.

## Spares

Three spares could not start the program. Each took the lost machine's rank, failed twice and was drained. That made five
failures in a row of one rank, which is the sign of a bug, and the job ended with five sound machines.

| Option | Why not, or why |
| --- | --- |
| Don't count a spare's failures | A real bug would then cost two more starts for each spare, and there may be dozens |
| Reset the counts when the spares are given up on | Doubles the cost of a real bug |
| **One more failure, on the machines that made the last progress** | Chosen. A bug costs one more start, however many spares there are and however they fail |

All spares are drained then, sound ones too. They are offered again after their probation.

## Which restart is the launcher's own

A store that sbx cannot compare may resume after the launcher's own restart, and not when the user gives the command again.
The incarnation grows in both cases. The view's job id was kept on disk until a job *ended*, so it outlived `kill -9` of every node.
It is now kept only if the roll call has a survivor that ran ranks, or half of the members survived. One survivor of any kind
was the first idea, but an idle spare that the user forgot to kill would then have vouched for an edited model.

## Holders at any step

An idle node offered its pieces only before the first step, and the flag that asked for them was never cleared. A series
needs pieces at any step. The request now carries the step at which it was made, and lapses with the next. Where each rank has its own machine, no
seat can be added, so each holder takes the last seat once.

## Variables on other hosts

Open MPI passes on only `OMPI_*`. Tried with a script in place of ssh, beside a user's `-x`:

| Setting | 4.1.4 | 5.0.11 |
| --- | --- | --- |
| None | Not passed | Not passed |
| `mca_base_env_list_internal` | Passed | Not passed |
| `pmdl_ompi_include_envars` | Not tried | Passed |

0.6 set both, which [dropped the user's own lines](variables-on-other-hosts.md). Adding `-x` to the command would miss an `mpirun` inside a script, and Open MPI 4 refuses the plain
`mca_base_env_list` together with `-x`.

## In full, as the manual had it at 3ea2fa0d

The manual now keeps only what a user needs. These are the finer rules and the figures that it left behind.

### When a job gives up

A job ends after `--max-failures` failures with no progress between them. Progress is a later step or checkpoint, also in
the [sweep](../docs/accuracy.md#the-sweep) or the [verdict](../docs/accuracy.md#the-verdict), or a later `Run`. A stall counts as one failure, and so does each repeated crash of one rank. Crashes of different ranks count a
quarter, and a lost machine or a killed rank an eighth. A crash that is the program's counts double when it repeats, so by default a bug gets three starts.

sbx tells the `Run`s of a survey apart by their checkpoint folders and fingerprints. Give each shot its own, and keep them
the same at each start. A start that fails after one whole `Run`, with a new name or none, may have done the next shot or the same one
again. It counts an eighth. So does one whose `Run`s have new names, but end with exactly the state that the last start's did.

Spares may share a fault, such as a missing library. So if spares took part in the last failure, `sbx node` leaves them
all out, and allows one more failure on the machines that made the last progress. Once a job has made progress, it does the same at once
if a start with new machines exits with 64.
