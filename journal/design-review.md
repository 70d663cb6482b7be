# The shape of the code

## The problem

The parts were written side by side, each against the headers of the others. So the code was read
once more as a whole: for logic written twice, imports that point the wrong way, dead code, files
with two jobs and names that differ between parts. No stored format or public name was to change.

A search for repeated text found 28 pairs, nearly all declarations of the same shape. Every
repetition that was worth removing was found by meaning: a search for `getenv`, `fsync` or the
like. The includes, constants and unused names were checked everywhere by script. The plumbing of each
part was read; the codecs' kernels and the two protocols' logic were not.

## Changed

| Finding | Change |
| --- | --- |
| `src/cli` imported `apps/wave` for `sbx plan` and `sbx report` | They moved to `apps/plan` and `apps/report`, and add themselves to the command |
| Nothing enforced the layers, since all of `src/` is one include path | `tests/layers` holds the list. It fails for a planted import from `src/budget` or `src/cli` |
| The picture in docs/architecture.md lacked the uses of `src/pulse`, and what the command and the bindings import | Redrawn |
| Three lists kept buffers that MPI may still touch, and only one had a lock | `comm::abandon` |
| Five readers of environment variables | `base::environment_text` |
| Two functions for the reach of blocks, two readers of the run file, two printers of `--json` | One of each. `sbx plan` now refuses a huge run file in the solver's words |
| The tests of the solver and of the bindings each found and set up MPI | `tests/support/mpirun.py` |
| `host/environment` read variables, gathered machines and caught signals; `local_job` also undid votes | `machines`, `stop_signals` and `stores_before` are files of their own |
| No caller: `all_gather_bytes`, `dense_view`, `Checkpointer::progress`. No need: the tuner's leaked buffer | Removed |
| Constants were `snake_case` in the budget, the run, the bindings and `sbx-acoustic` | `kCamelCase`, with a unit as a suffix: `kRound_s` |

## Left

| Finding | Why |
| --- | --- |
| `apps/wave` has its own file class, stopwatch, tree gather, SplitMix and `.npy` header | It may use public headers only. Sharing would make plumbing public, or end that rule |
| Two serialisers over `fields`: `checkpoint/format/serial.hpp` and `launch/wire.hpp` | One writes counts as varints, the other at full width, and both are stored formats. A switch between them would be as long as the second |
| Three owners of a file descriptor: the store's, the launcher's and the solver's | They differ in what a failure means: an error for the protocol, a vote withheld, an exit code |
| `sbx status`, `ls` and `report` each look for stores in a folder | Each needs another file to be there: votes, checkpoints, events |
| `SBX_HISTORY_VALUES` and `SBX_COMBINE` ignore a malformed value, which other variables refuse | It would change behaviour. Neither affects a result |
| `cosine_basis` is called only by a test | It is three lines, and that test checks the transforms with it |
| Some wrapped `if` and `for` bodies have no braces, and `[[nodiscard]]` is rare in `src/checkpoint` | clang-format 14 cannot insert braces |
| Open MPI's settings for tests also stand in `cmake/Testing.cmake` and the fault harness | Not merged yet. `sbx_pytest` could pass CMake's list to every Python test |

## Two tests that were changed after they failed

**The bound on bytes at scale** (c36b81f) went from 1.5 manifests for each machine to one manifest
and three lists of machines. The old factor was a guess, and the lists are what the protocol sends.
But only a start on changed machines sends three; a first start sends one. So the bound now counts
them for each start. The bytes sent are from the simulation, and the bounds are worked out:

| Machines | Start | Sent | 1.5 manifests | Three lists | Now |
| --- | --- | --- | --- | --- | --- |
| 1,000 | First | 103 MB | 165 MB | 129 MB | 121 MB |
| 1,000 | Restart | 112 MB | 165 MB | 129 MB | 129 MB |
| 10,000 | First | 3.28 GB | 4.21 GB | 4.29 GB | 3.31 GB |
| 10,000 | Restart | 4.26 GB | 4.21 GB | 4.29 GB | 4.29 GB |

A second review found the present bound sound: it is below the old one in three rows of four, and within
1% of what is sent at 10,000 machines. In the fourth row it is 2% higher, where the protocol sends the
three lists that it counts. At 1,000 machines it leaves 17 MB, a sixth of a manifest for each machine,
so one more manifest on every machine would fail it.

**The kill in `test_a_killed_run_ends_with_the_same_bits`** (f2cce95) now waits for saves of the start
that it kills. Before, it could fire when no rank existed, and kill nothing. The test also gained
checks that each start died and that two restarts were counted. It is stricter, and stands.

## A second review of changed tests

It was made by a model that wrote none of them.

| Test | Verdict |
| --- | --- |
| The membership simulation's exemptions | **Too wide, and now narrowed.** A node that had ever lost its disk could vote or start twice in any later round, and one that had ever been paused could exit with any code. Now only the rounds that the lost disk had seen are excused, and only a pause that outlasts the faults. 100,000 seeds pass |
| The planted launcher bug that was replaced | **It cannot be judged, since only the final nine were committed.** Each of those is caught, for a reason that fits it. But none touched the catching up, so the list was weaker than it looked. Of five more bugs in the vote, the schedules catch two, which are now planted. They miss three in 3,000 seeds: one witness is enough, a roll call is answered before its promise is synced, and a pending ending is dropped. `membership_test` has a story for each |
| `Transform.DoesNotScaleTheFieldTheSameWayInEveryStep` | **The moving field fails on the code before its fix (2fc9083), so it tests that fix. It is still weaker than the static one,** which fails on today's code too |

The last test allows a mean gain error of 4e-9. For its three shapes:

| Field | Before the fix | Today |
| --- | --- | --- |
| Moving | 9.7e-9, 2.5e-8, 6.1e-8 | 1.6e-9, 2.6e-9, 2.0e-9 |
| Static | 2.2e-8, 4.1e-8, 5.8e-8 | 1.7e-8, 4.5e-9, 6.3e-9 |

So a field that never changes is still scaled the same way in every step, by up to 1.7e-8, and no
test bounds that. [The tile codec](tile-codec.md#the-static-field) found the cause, and has the test again.

## The last 6,000 lines

A model that wrote none of them read the changes from 43e913d to 2748b8c: the audit, the ledger, the solver,
the store's gate, the Rice coder and its callers, the relay, the policy and the membership. It did not read
the matrix kernels or the tiling. [hardening.md](hardening.md#bugs-in-the-audit) has the bugs. A search for
repeated text found three pairs, all of them Highway's or a test's boilerplate.

| Finding | Change |
| --- | --- |
| `apps/wave/setup.cpp` prepared the run, fitted the budget's terms and counted memory | `error_terms` and `memory` are files of their own |
| `src/run/run.cpp` measured a wave's contrast, and another file its round-off | Both are in `run/wave_pair` |
| The exchange codec took its group size from the rANS coder, which only checkpoints use now. Tuning it would have reached a stored format | Each has its own constant |
| No caller: `chain_basis`, `BufferPool::copy_of`, `Wire::all_delivered` | Removed |
| The solver's CBOR items and the packed bytes were stored formats with no description. The rANS stream stood on the page of a format that is never stored | `docs/formats/wave.md`, and two sections of `field.md` |

| Left | Why |
| --- | --- |
| `run.cpp` has 380 lines | A quarter forwards the public calls. The rest shares the step count and the books, and a split would only pass them around |
| The store's gate and the solver's staging folder are emptied by the same loop, written twice | The solver may use public headers only |
| A start that cannot make its gate on a full disk neither writes nor prunes there, even once there is room | Its copies go elsewhere, and the next start tries again |
| A file enters the store by a rename between folders, and only the new folder is synced | A journalled file system commits a rename whole. POSIX promises nothing after a crash, so the manual states the assumption |
| A restart at a tolerance below the error so far runs to its end before it starts over | Giving up at once would let a mistyped tolerance replace the checkpoints within two saves |
| The measured round-off is not checkpointed | A restart books the stated figure for up to 61 steps and the sum's delay |
