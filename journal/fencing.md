# Fencing

## The problem

Two starts of one job can be alive at once: old ranks wake from a pause, an operator gives the
command twice, or each half of a split is started. A store is only a folder, with no server to refuse
a write, and the rule must hold under plain `mpirun`.

## Keeping a predecessor out

| Option | Why not |
| --- | --- |
| Read an epoch file before each write | A process can pause between the check and the write |
| `flock` | A paused holder keeps the lock for ever, and network file systems differ |
| A folder for each incarnation, side by side | The old one can still delete, and a restart reads from many |
| **One folder, which the successor renames** | Chosen |

An incarnation acts only by path through the folder that bears its name, so the kernel checks the
fence in the same call that writes. The rename is a compare-and-swap, and takes every piece along at
no cost. The first start has nothing to rename; it renames a new parent folder into place, which
fails if one with contents is there.

With "act only on the higher name" this is a Paxos acceptor: the rename is the promise, the listing
after it is the reply, and the roster is the accepted value. Planted in the simulation, paths that
follow the rename lose a saved checkpoint in the third schedule.

## A rename is no fence on NFS

An NFS client trusts a cached name until the parent folder's attributes expire (nfs(5), "Directory
entry caching"), and the handle that it cached follows the folder. So a replaced job went on writing
and deleting in the renamed folder. The manual asked for `lookupcache=none`, and nothing checked it.
With names that stay cached for ever, 553 of 2,000 schedules broke a promise: in 460 two incarnations
both ran, and in 90 a saved checkpoint was lost.

| Option | Why not |
| --- | --- |
| Refuse a mount that caches names | That is the default, and users cannot remount |
| Let a replaced job delete only what is older than its own checkpoint | It does so already. But it may abandon a save that its successor has adopted, and it can still replace the roster |
| Move every file to a new folder, and remove the old | A crash leaves the store in two folders, which every reader must then merge |
| **Pass every change through a second folder, which the successor removes** | Chosen. None of the 2,000 fails |

The server refuses the handle of a removed folder, whatever the client has cached. Publishing is a
rename out of this *gate*, and deleting a rename into it. The claim's rename stays the
compare-and-swap, since the server looks up the last name of a rename itself.

- The gate is made after the claim's rename, and the owner is then read again. A start that was
  overtaken in between never uses its gate, and a machine whose claim failed is not pruned.
- Making it first would need no second look, but a full disk could then not be claimed, nor its
  pieces read. Made last, it takes the block of the gate that was just removed.
- Nothing is unlinked inside a gate. NFS would keep a file that a paused writer has open as
  `.nfsXXXX`, and the folder could not be removed.
- The staging folder in `--out` was renamed and then removed, but a failed removal was ignored. A
  writer with a handle on it survived in 13 of 20 trials. The removal is now repeated until it succeeds.

What is left to trust is that opening a folder asks the server, which the Linux client does unless it
is mounted with `nocto`. No real NFS server was tried.

## Keeping two halves apart

A majority of the last machines, counted by name, is not enough in two ways.

- **A wiped disk has forgotten its promise.** Counting only intact stores would refuse a job on two
  machines with one wiped, which is routine. So a start needs more than half by name, and at least
  half intact: any half meets every majority.
- **The machines change.** Going from A to E down to A, B and C, a crash can leave the new roster on
  A and B alone. Those two are a majority of the new, and C, D and E of the old. So the first write
  of a changed roster demands both majorities, and a second drops the old one, as Raft does.

One gap is left on purpose: all of the last recorded machines may start, however many were wiped.
Without that, a crash while the very first roster is being written would need the operator. The gap
needs a run that has moved off those machines, most of them wiped, and no shared `--out` or archive.
With all of them wiped, no rule could know.

A start looks before it claims. So another problem's store, or a minority, touches nothing, and
cannot fence the rightful job.

## Silence is not loss

The first version took a rank that did not answer for a failed disk. Two lost messages could then
have passed a good checkpoint over. Now silence ends the start, and only a disk's own answer counts against
a copy.

MPI cannot take in a machine that returns, so the library's wait for absent holders does nothing by
itself. It tells the launcher, which starts the ranks again with that machine.

## In full, as the manual had it at 3ea2fa0d

The manual now keeps only what a user needs. These are the finer rules and the figures that it left behind.

### Who may start

Each start of the ranks is an *incarnation*, and takes the stores over. Ranks of an earlier one can change nothing
there, delete nothing in any other store, and exit with 66. A start needs one of:

- More than half of the last incarnation's machines, with half of its stores unwiped.
- The vote of `sbx node`, or an archive that an earlier start of this run has used and that can be written.
- `SBX_FORCE_START=1`. Set it only when the job has not gone on elsewhere.

A start with another fingerprint or other arrays is refused before it takes anything over. If a job is running in the stores, so is a program whose
first `solve` or `begin` differs from that job's solver.
