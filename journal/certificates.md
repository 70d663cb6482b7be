# A solver and its model are judged once

Written by a model. The code is `certificates`, `certificate_cache` and `ladder` in `src/verify`.

## The problem

Each shot in a new process repeated every check. I read rank 0's link counter after each test step of `sbx-wave`: 192^3 cells by FFTs, 8 ranks on
8 machines of the rig, 25 MB/s a rank, 600 steps. The unit is a raw step's bytes. The ranks shared three cores of a busy host, so only the counts mean much.

| Check | Before | A first shot | Other sources | Other receivers too |
| --- | --- | --- | --- | --- |
| The arrays' weights | 0.27 | 0.27 | 0.27 | 0.27 |
| The ladder | 3.6 | 3.6 | 0.9 | 0.9 |
| Amplitudes only add | 1.06 | about 0 | about 0 | about 0 |
| The readings | 1.17 | 0.27 | 0.27 | 0.27 |
| The witness's bits | 0.91 | 0.91 | 0.91 | 0.91 |
| Its marks | 14.6 | 9.1 | 0 | 0 |
| The energy | 0.78 | 0.78 | 0 | 0 |
| The prices, their proof and their reading | 5.2 | 5.2 | under 0.05 | under 0.05 |
| A test save, following an error, and the listener | 3.3 | 2.0 | 0 | 2.0 |
| **All ranks' counters, in runs of their own** | **30.8** | **22.8** | **2.6** | **4.5** |
| Calls of the step | 133 | 147 | 60 | 109 |

The last two rows also have the local signature's steps and changes to the star, which landed meanwhile. The targets were 15 for a first shot and 3 with other receivers. Both are missed.

## The design

Four results are kept: the marks, the ladder's upper rungs, the test of the energy, and the prices with the twin and the kick. With only the marks and the prices, a shot with other
sources sent 8.9. The precedents that a process kept are gone: with no folder, the same certificates lie in memory.

- **The key has a real step's bits.** Those already settle a resume. Local copies would save 0.9, but scrambled data could drown an edit.
- **The receivers have four probes of their own,** with no step, so the marks serve any receivers. That needs samples which read only the probed arrays. Zeroing those after a step shows it. Other receivers are marked as before, and are part of the key.
- **The ladder keeps its lowest real step.** Its answer must match the certified one. Local steps must give the certified bits on the certified rungs, and be linear on this shot's own, with its sources on.
- **A certificate should change no bit.** The noise of the prices depended on how many test steps had come before. It now has a draw of its own. `test_certificates.py` compares a later shot with the same shot alone.
  Three dependences remain. The ladder's round-off is the first shot's. If that shot's receivers turned shaping off, it stays off. Other receivers hear another draw of the error, so a second pass may get another tolerance.
- **The disk is never needed.** Each access has a thread and 3 s. Files that others could have written are ignored, which also keeps tests in `/tmp` apart.

## Wrong guesses

| Guess | What happened |
| --- | --- |
| Equal real bits are enough for the prices | `run_test` has a step with three round trips and the bits of one. It got prices for two of its six uses, and sent 1.6 times fewer bytes than raw. The key now also has a digest of what a local step sends |
| The ladder can be keyed by its rungs | They follow the source's size, and so the medium around it. One of two moved shots missed. Rungs within a factor of 4 now serve |
| Changing the draw of the prices is harmless | It showed [a twin that passed by luck](bugs/twin-missed-one-node.md) |

## The search

Seeds 0 to 7, 100 to 139, 200 to 239 and 300 to 359 of [the surveys](what-a-first-start-detects.md#the-search-of-surveys) passed, and 400 to 430: 179 surveys of four shots. **Seed 431 fails,** on the safe side.
Its last shot keeps its limits and takes a second pass either way: at 1.1e-5 alone, and at 7.5e-6 with certificates, where round-off makes it exact. The search asks that both be exact or neither.

That seed is mended. The certificate now has the error that the first shot followed: its costs, the scale of its save and its energy. Other receivers hear that very error, by a draw of its own, and take no energy for it.
[a-start-at-scale.md](a-start-at-scale.md) has the later figures.

## What was left

Other receivers must hear an error for 32 steps, which is 0.75. Four rough energies around that are 1.0, and two more of white probes are 0.5. A rough step or energy sends 0.26, where
a lossy step on the star sends 0.023. Rough exchanges by the star would bring this shot to about 3.

A rank's marks lie on its own machine. If any rank moves to another, all take the marks again; the other three certificates still serve.

## In full, as the manual had it at 3ea2fa0d

The manual now keeps only what a user needs. These are the finer rules and the figures that it left behind.

### Many shots of one model

A solver and its model are judged once. sbx keeps what it found as *certificates*, and a later shot uses them, in any process or job. That needs no setting.
Its sources and receivers may differ.

| A later shot is spared | If it has the same builds and number of ranks, and |
| --- | --- |
| The 6 steps for each array | A real step makes the same bits of a random state |
| The test of the energy | That, and the same boxes, energy and report |
| The sensitivities, and usually the twin or the kick | Those, and the same plans, grouping into machines, step counts and weights. One step's noise is read again. Other receivers take some 50 lossy steps |
| Three of the four real steps that test linearity | The same boxes. Its sources are within 4 times as loud or faint. Steps with local copies for exchanges give the same bits, and are linear |

A change to one cell of the model changes those bits, so all checks run again. Every shot takes the tests of its own sources, the sweep, the looks, the audit and the coda.
A shot usually has the same bits with and without certificates.

| The run has | Its certificates are in |
| --- | --- |
| `SBX_STORE`, as under sbx's launcher | `certificates` in each machine's store |
| Only an output folder | `.sbx-certificates` beside that folder, so put a survey's folders side by side |
| Neither, or that place is not yours alone, like `/tmp` | The process's memory |

Each rank keeps [files](../docs/formats/certificate.md) for its last four models. Each is 0.6% of a float32 state for each array in that state. You may delete them at any time.
One that is damaged, another user's or from another build is ignored. None is written to a disk that is nearly full.
