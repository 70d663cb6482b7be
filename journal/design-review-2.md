# The second design review

A model that wrote none of the code did this review, by reading. It covered the change from the release (6c14728) to
d9c973f, some 45,000 added lines, in under an hour. So it is a sample.

**Read:** `src/run` with its checks, traces and health; `src/series`; the checkpointer, kept sets, coordinator and restore; the
exchange's planner, framer, pipeline, choice and takeover; the block codec's top level and the clips; the FFT's and the
derivatives' routes; most of the bindings; the job, outputs and model readers of `sbx-wave`.
**Not read:** the SIMD kernels, the groups of the block codec, the line models, the placement of copies, most of the
launcher, and most tests.

## Bugs

| Bug | How it was known | Change |
| --- | --- | --- |
| A solver that appended to a series or kept a field inside `step` lost real results. The checks of a resumed run take old steps again on test states, and the same step or name replaces what was stored. Nothing said so | Read, then shown by `TestStepsReplaceNoFrameAndNoKeptField`, which failed before the change | While a `Trial` lives, `Kept` ignores `keep`, `append` and `erase` |
| A second pass inherited the series' peak. If the first pass had grown, `floor` loosened the bound by as much | `ASecondPassForgetsHowLoudTheFirstWas` gave an error of 1 at a bound of 1e-3 | `forget_results` clears the peak |
| A lossy step with no noise was marked by a charge of the smallest subnormal. The sum of charges also moves inside the client's own MPI calls, where subnormals may be flushed to 0 | Read only; not reproduced | The mark is the smallest normal number |

For the first, refusing was the other choice, since the header says that a step records nothing. Ignoring won: the natural
program then gives the right answer, and a backward pass may erase the frames that it has read.

No overflow at 4,096 ranks and 2048^3, no use after free and no disagreement between ranks was found in what was read.

## Design

- `duplicates` found no logic worth merging. Its pairs are the release's examples, kept on purpose as tests, Fortran
  interface blocks, and lists of constants.
- The exchanges' stopwatch moved to `src/base`, and replaced three copies of its arithmetic.
- Two names had a second meaning in a layer that uses the first. `series::Shelf` is now `OpenSeries`, and
  `checkpoint::Findings` is `StoresFound`.
- A count of each declared name's uses found two functions with no caller. `Problem::mean_g_per_s` and `Ledger::steps_booked` are gone.
- Of the earlier review's twins, the link timer, the serialiser and the `.npy` header are now single.
- `docs/architecture.md` has today's folders, and `docs/glossary.md` is new.

## Left

- About 30 type names stand in two namespaces. Most are far apart. Those that meet are `Route` (three times), `Recorder`,
  `Identity`, `Holdings`, `Method`, `Shape` and `Moment`. "Frame" and "node" have two meanings in the manual too.
- `Books`, `Wishes`, `Dossier`, `vigil`, `Errand` and `Sheaf` are private words. None reaches the interface.
- `run/impl.cpp` and `checkpoint/checkpointer.cpp` have about 450 lines. The first also words why a run is exact, which
  could be a file of its own.
- `run/state.cpp`, `run/traces/listener.cpp` and `series/open_series.cpp` each sum squares. They add in different orders, so
  one function would change bits.
- `Run::solve` keeps the initial state for a second pass. It is parked before the store is open, so unless it is 0 it
  stays in memory: one more copy of the state.
- `apps/wave` has its own stopwatch and file class, as it may use only the public headers.
- `PlanOptions::sensitivity` is ignored, and stays so that the release's programs compile.
