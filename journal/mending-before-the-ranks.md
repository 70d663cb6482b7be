# Mending copies before the ranks do

## The problem

Only the ranks repaired a checkpoint, late in their restart, and not while they waited for absent machines. When losses come faster than restarts, no start gets that far.
Twelve disks of 20, lost 10 s apart and each replaced empty, so lost the whole run, though only one was ever gone at a time.

The nodes are up throughout, and have voted about 5 s after a loss. But no node knows who else holds its pieces: a manifest lists the holders of its save, and repairs move them.

## Options

None of the others was built.

| Option | Why not, or why |
| --- | --- |
| Repair earlier in the ranks' start | `MPI_Init` alone took 17 s on 128 machines |
| One node lists all stores | It makes 1,000 connections on cold paths, and a node holds 256 handshakes |
| A new machine fetches what its seat held | It needs the same listing, and does nothing for a job that shrinks |
| Each piece has a registrar, which acts after a delay | On a slow network, late reports look like losses, and the whole state is copied during a restart |
| **Registrars, and a tree that says when all have reported** | Chosen. A dead member stalls the tree, but then a new view follows |

| Where the copies go | Why not, or why |
| --- | --- |
| Into the run's store | A node would have to find the run's place on an empty machine, and write past the fence while ranks claim it |
| Aside, and each start takes all | The ranks could skip their own repair. But every restart's course would then depend on a race with the nodes |
| **Aside, and a start takes them only if it lacks a piece** | Chosen. Other restarts are as before. The lost machine's pieces cross the network twice, the first time mostly before the ranks are up |

The nodes do not check what they copy. The ranks read every copy before they count it, and a damaged last copy is no worse for being copied.

## Results

`sbx-wave` ran on 80 ranks, on 20 machines and 4 spares, as network namespaces on four busy cores. Twelve disks went 10 s apart, in the same order each time. No start took a step meanwhile. Each is one run.

| | After the last loss |
| --- | --- |
| Before | It waited 120 s, and exited with 64: no checkpoint could be read |
| After | It resumed from the newest checkpoint, and saved again. The first loss cost 16 files, which are the lost machine's share of two checkpoints |

In simulation, 300 nodes with 2% of their messages lost copy exactly the lost machine's pieces, and nothing if none is lost. None talks to over 30 others.

## What failed

- A member whose disk hung was counted as empty, and was then told to take copies. The tree now carries the names of such members.
- Idle members reported their pieces at first. One that has been set aside holds checkpoints long since deleted, which would have been copied at each restart.

## Finished runs

The first version left out every run that had ended well, to keep a survey's census short. A tester then lost a finished shot with no archive to five disks in turn, and the job ended with 64 before it reached the shot under way.
The census now has all runs. A taker copies the pieces of the run under way first, so finished shots cannot delay them by more than one piece. The census of a survey with thousands of shots has not been timed.

## What is left

- Manifests and the lists of frames are not copied. They lie on a majority, and one is enough.
- A job's first start is left to the ranks, since one that is refused must change no store.
- Nodes know no racks, and make no extra copies. The ranks add those.
- A copy that a full disk refuses waits for the next view.
- With large pieces on a starved link, the nodes may still be copying when the ranks begin their repair, and slow it. That has not been measured.
