# A run that saves nothing

## The problem

With `compress` off and no checkpoints, `sbx-wave` still took some 20 test steps before its first. On 128 machines that was 200 s.
Those steps make the record by which a later start knows the solver, and show that a restart would lose nothing. The floor for a run that saves nothing is no step at all.

But sbx did not know that it saves nothing. A run that keeps an array, a series or a stream gets a last checkpoint even with checkpoints off, and may keep an array after `solve` has returned.

## Options

| Option | Outcome |
| --- | --- |
| Make the record at the first save | Not built. After `solve` has returned, the solver may be gone. And a body may have edited the model, so the record would be of another problem than the one that was solved |
| Make none, and let a fingerprint vouch | Not built. An edit under an unchanged fingerprint is refused today, and would get the old result |
| Make none, and take the run again at the next start | Not built. Every run that has read its results would start over too, at each restart |
| **The program declares it: `no_results`** | Chosen. Nothing is taken on trust, since a later `keep`, frame or stream is refused |

Such a run is examined like one with no store, which does not replay its step either: state that is not protected harms only a restart.
The first version also lost the watch for flipped bits, which needs a step that is linear. So the energy is now watched on that assumption, and the tests of linearity are taken at its first jump.
Only the coarser test for a source on a private clock is gone, which also caught some large flips before the watch's fifth reading.
A start that finds a checkpoint is compared in full. A run that may be lossy keeps all its checks, since its prices need them.
`sbx-wave` declares it whenever it keeps no snapshots in its store.
