# The commit protocol

## The problem

A save must be atomic over thousands of disks, run behind 10 ms steps, call MPI only from the
client's thread, and be testable at every system call. A protocol that needs real MPI and real disks
can be tested at a few dozen points; its bugs sit at the others.

## Its shape

These options were weighed on paper. Only the last of each list was built.

**Who decides.**
- *Every rank runs the same collectives.* Each rank then holds the parent, the partners and the count
  of failures, and a lost message leaves them disagreeing. A restart also broadcasts the manifest to
  every rank: 96 kB times 4,096.
- *Rank 0 gives orders, and the others hold no protocol state.* All the safety logic is sequential
  code in one place. Pieces still go straight from rank to rank. A call carries its own list of
  targets and splits it 16 ways at each hop, so a rank gets only what its subtree needs.

**How it waits.**
- *A thread that blocks* needs MPI from that thread, or a queue to the client's, and is not
  repeatable under a seed.
- *Hand-written states* would have been about 30 for the restart alone.
- *Coroutines* over an interface for the clock, messages and disk jobs. They read in order, and the
  simulation drives the same object code. The price is GCC 12's double destruction of temporaries in
  `co_await` expressions, so those arguments are named first.

**One primitive.** A holder pulls a piece from a list of sources, checks it, and makes it durable.
With memory as the source that is a save; with another disk, a repair; with the archive at either
end, a drain or a resume; with no destination, a check. Pulling also bounds the holder's memory to
one 1 MiB segment, however slow its disk.

**Late orders.** An order to delete lists what to keep, and would delete newer pieces if a hung disk
woke and ran it late. So it carries a horizon. Drafts have a nonce in their name: a paused writer
holds a descriptor, which no rename takes away, and must not share a file with its successor.

## Staying out of the steps' way

Pieces are coded straight from the solver's arrays, which stalls that one step by about 13 ms on
`marmousi_closed`. Coding on a thread would hide that only if a core were idle, and needs a raw copy
of the whole state.

The copy was then sent two ways, on the rig at 25 MB/s a rank, with a save every 120 steps of 11 ms.
Three runs each, on a busy host; the last column compares steps within one run.

| The 0.5 MB copy leaves | The slower of the next two steps | Time added |
| --- | --- | --- |
| At once (`kMostSpreadSteps = 1`) | 26, 27, 29 ms | 1.8, 2.6, 2.2% |
| **One 32 KiB frame at the end of each step** | 11, 12, 13 ms | 2.5, 1.0, 2.3% |

The guess was that pacing would hide the copy in the link's idle time and cut the total. The totals
cannot be told apart at this noise. It stays because it halves the number of slow steps. Against
alternated runs with no checkpoints, the paced runs took 7.3, 0.8 and 1.2% longer; the host was too
busy to resolve the 3% target that way.

## What grows with the square

Every machine holds the manifest and the roster, so those bytes must. Nothing else does. Simulated,
with a start and one save, then a restart with one machine replaced:

| Ranks, machines | Manifest | Start and save | Restart | Most ranks that one sends to |
| --- | --- | --- | --- | --- |
| 4,096, 1,000 | 96 kB | 103 MB | 112 MB | 44 |
| 10,000, 10,000 | 277 kB | 3.3 GB | 4.3 GB | 30 |

The pieces are a few bytes each here.

## What the simulation found

All of these passed the tests on real MPI.

| Fault in the code | Fix |
| --- | --- |
| A machine whose claim had failed still took copies, in a folder that was not durable | It holds nothing until the next start |
| A process that woke from a pause blamed its disk for the time, and passed a saved checkpoint over | Only time awake counts |
| Greedy partners left the next checkpoint none that were fresh | See [placement.md](placement.md) |
| A late message was taken for a failed disk, and the copy went to a partner of the parent | A missed deadline fails the save |
| A start on other machines deleted the grandparent, then died before it was recorded | It deletes after the roster |
| A start that had been replaced blamed the store | It looks for a successor before it refuses |

Only the first showed in the 2,000 schedules that CI runs, so run 100,000 after changing the protocol.

It had faults of its own. It took a start on all-wiped disks for an older incarnation. It held the
rule about losing two of four against a job with only three working disks. It remembered a parent across
a fresh start. And the planted "no
majority rule" seemed to be found, but only through a false alarm: once that was gone, it turned out
that no schedule ever split the machines in two. Check *why* a planted bug is found.

Under AddressSanitizer it also found a dangling reference. It missed two real bugs:

- Two recalls in a row raced in the layer between MPI and the protocol, which it does not run.
- A restart that adopted a half-committed checkpoint deleted the grandparent before that one had a
  majority. It takes two crashes in narrow windows and then two lost disks, which 200,000 random
  schedules never drew. The fault harness aimed at it, and a directed schedule now does too.

## In full, as the manual had it at 3ea2fa0d

The manual now keeps only what a user needs. These are the finer rules and the figures that it left behind.

### A save

1. Each rank [compresses](../docs/checkpoint-codec.md) its *piece* of the state, and the run goes on. NaN or Inf fails the save.
2. The piece goes to its own machine and to a partner, over at most 32 steps.
3. A run with a body notes the save in its output folder. Then a majority gets the manifest, and the marks in the output folder and the archive record the save.
4. All but this checkpoint and the one before are deleted. So a store needs room for three, or four with an archive.
   Kept arrays and frames come on top of that, and a finished run's last checkpoint is lossless, so nearly as large as the raw state.
   A finished run keeps two, or only the last if that is archived.

A save that falls due during another is skipped. Saves move only while the ranks are inside sbx's calls. If they seldom are, sbx
holds them for up to two steps' time in each save, and then for a twentieth of each step. The steps wait for a save that has used a quarter of its deadline.
A solver that computes for minutes on its own should call `Run::progress`.

Successive checkpoints use different partners, which limits what a failure costs:

| Lost between two saves | Cost |
| --- | --- |
| One machine, or fewer than `N/2 - 1` neighbours of `N` | Nothing that was saved |
| One rack, if a majority is left | Nothing that was saved |
| Two of four or more, while three disks work | At most one checkpoint, and no frame or kept array |
| More | Back to what can be read, or to the archive |

With no archive, four machines or more give a third copy to a run's first checkpoint and to its result, since nothing could stand in for those.
The limit for neighbours needs a checkpoint that these machines saved themselves, with healthy disks and no racks.
A rack with over half of the machines sends all its second copies to the others, which then need more room.

The test steps of a save keep the state in memory. In other tests of a solver, and for a second pass, raw copies of the state wait in the store. If a disk is full, they move into
memory. An initial state that is not zero has a spare on the next machine, which a full disk drops. A [verdict](../docs/accuracy.md#the-verdict) saves its test state only while that fits.

### A restart

sbx checks the furthest checkpoint, gives it the copies that are now asked for, and loads it on any number of ranks. It deletes
no other checkpoint until its own first save or its end. A disk that has turned read-only still serves its pieces.

| It finds | It does |
| --- | --- |
| A piece with no good copy | Waits for absent machines, says `PASSING OVER`, and tries the checkpoint before |
| Frames of a series with no good copy | Deletes nothing and goes on, but needs them by the run's end |
| Signs of a save, but no readable checkpoint | Exits with 64, or 70 if a disk failed, and deletes nothing. If files are missing, it leaves the stores untouched, so a job that runs elsewhere goes on |
| A backup that was unpacked over the stores | Uses its files too, where its own are missing or damaged |
| Several runs or branches of this problem | Takes the furthest, unless it lacks frames and a later start has saved a whole one. At the same step it takes the machines' own |
| Another job's second pass in the archive, with fewer steps than the machines hold | Passes over it |
| A later checkpoint from another job, which would replace the machines' own | Exits with 64 |

### How this is tested

`checkpoint_simulation_test` drives the real protocol through 2,400 random schedules of crashes, network faults and disk
faults (`SBX_SCHEDULES` for more), 300 with a series, and 150 with racks and changing copies. It also crashes before every system call, and must find nine
planted bugs. [The fault tests](../docs/fault-tests.md) use real processes.
