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
The coarser test for a source on a private clock also caught some large flips before the watch's fifth reading. That is gone.
A start that finds a checkpoint is compared in full. A run that may be lossy keeps all its checks, since its prices need them.
`sbx-wave` declares it whenever it keeps no snapshots in its store.

## A private clock

With no test step and no second pass, sbx calls the step once for each real step, as the plain program does. A clock of the solver's own is then right, and a restart begins at step 0 with a new one.
The wrong guess was that this covers the whole run. A pulse on such a clock makes the energy jump, the jump passed for a flipped bit, and the second pass had no pulse. The run ended with 0.

The run now notes its energies, and judges them as any other run would have, when a jump first calls for test steps. So it is refused before anything can move the clock, and a sound run pays nothing.
A run that begins while another is live takes all its tests, since that one could take it back. A partner that is made only later can still do so, as it can with a run that has no store.
