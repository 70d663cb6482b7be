# One run's messages in the next

## The problem

A survey caught an exception between a plan's `start` and `finish`, and made a new `Run` for its next shot. Of 36 such
runs, 19 received the old shot's blocks and 5 hung. Each run has private communicators, so we had thought this impossible.
But MPI gives a freed communicator's context to the next one, and a message that nobody received is then delivered there. The
frame's check did not help: the new run had the same incarnation, plan and sequence number.

## The options

| Option | Outcome |
| --- | --- |
| A run id in each frame's checksum, alone | Not enough. It turns wrong data into a halt, and raw chunks, checkpoint packets and sums have no frame |
| Drain the messages in the destructor | Not built. It waits for ranks that may never come |
| Keep a communicator if this rank has something in flight | Wrong. A rank that threw before its `start` has nothing in flight, and is still sent blocks |
| Never free one | Not built. MPICH has about 2,000, and a run takes several |
| A non-blocking vote as each rank lets go | Not built. If ranks stopped at different places, the vote would match another rank's sum |
| **Retire it, and vote when its ranks next make a communicator** | Chosen, with the run id as a second guard |

Making a communicator is the one moment at which the ranks are known to be together again. Rank 0 lists what it has retired, and one
sum for each tells whether all ranks have retired it, began the same number of collectives, and received as many messages as were sent.
That costs two broadcasts and a sum for each new communicator. It lives in `comm`, so no user of a communicator has to remember anything.

We watched the handles over 30 runs with checkpoints, on 4 ranks of Open MPI 4.1. The 20 that finished kept no communicator. The 10 that
threw with an exchange and a save in flight kept 17 between them. The survey's 10 good shots were then all right.

## Three more ways in

Reading the code for the same kind of fault showed three others.

- Raw chunks within a machine went from array to array. A receive that MPI has matched cannot be cancelled, so it could write into an
  array after the exception, when the next run was using it. MPI now gets the client's arrays only inside a call that sees the exchange through. Between
  `start` and `finish` it gets copies. That costs two more copies for chunks that move in `Run::progress`; we have not timed it.
- A plan that outlived its run kept its background work, which ran in the next run's waits. The run now drops it.
- A step that threw left the preload library handing it calls, so the program's next FFT got noise. `Exchanger::step` now ends it.

A sum that is cut short can be neither cancelled nor freed. It is kept, and tested when the next communicator is made and for up
to a second in `MPI_Finalize`. So no destructor has to wait for another rank.
