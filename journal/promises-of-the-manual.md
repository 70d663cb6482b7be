# The promises and limits of the manual

This list was made for [the second rewrite](a-shorter-manual.md#the-second-try). *Kept* is on the same page as before. The README's five promises did not change.

| Page | Kept | Now elsewhere |
| --- | --- | --- |
| accuracy | The bounds on the state, the energy and the traces, and none on faint ones. No result before the end. Six assumptions, and five slips that no test sees. The budget's shares. Exact over 60% of round-off, or on a fast link. The test steps' number. The sweep's two exceptions. The same exchanges in every call. Four verdicts and their costs. The odds of a miss. ECC, and what each watch sees. The sum's memory | What `validated` still compares: options.hpp |
| tolerance | The square root of the steps. float64 under 2e-4. Inherited errors. Fading is not promised | |
| traces | 2^24 receivers. Linear samples. Units. The audit's costs and repeats. The mean of a small box | Windows and known terms: traces.hpp |
| round-off | 6 x 2^-24. No bound on the run. What stays exact. A restart's error. Jumps. Other levels. Faint regions, tones and symmetry | `auto` never chooses it: options.hpp |
| nonlinear | Each block's bound, and none on the run. Lossless checkpoints. No watch on the energy. A lower bound starts over | What a resume needs: inputs |
| checkpoints | `fsync`, `rename`, NFS and `nocto`. Copies. The waits. A store's room. A run ends however often it fails. A stop's time. What 0 and 75 mean, with six limits. Markers, `earlier` and late archives. Three causes of 70. What each loss costs. The third copy. The anchor's odds. The majority. Kept arrays. What is deleted. What `verify` cannot tell | The settings' table: options.hpp. The traces of 0.5: export |
| checkpoint-codec | The proof by decoding. A bound over all restarts. Sums and momentum. Pinned and equal values. Memories as results. 524,288 values | Each norm's bound, and arrays that feed nothing: state.hpp |
| resume | Any ranks. Fingerprints and their risk. More accuracy starts over. Earlier runs. Three kinds of folder. Missing files | |
| inputs | Exact until declared. The list is not checked. What is compared, and how finely. Stores of 0.6. Five needs of a fingerprint. Inputs that differ or cannot be compared | |
| cluster | Any launcher. Open MPI 4 or 5. Sizes, IPv4 and TCP. The ranks' environment. Signed and not encrypted. Losses faster than restarts. Absent members. Joining. The supervisor's limits. Exit codes and signals. Teams | The options and their defaults: `--help` |
| batch | Requeues. Only one Slurm was tried. Firewall, files and neighbours | |
| failures | Each fault's answer. Each last line. Stuck ranks and what hides them. When a job gives up. When a machine is drained or replaced | Losses during a restart: cluster |
| seating | Where work is shared. Boxes of 1.3, and who is not timed. Restarts for speed, and `run_again` | |
| library | Collective, funneled and in host memory. Test states. Files are not rolled back. Swaps and holds. Ghost cells. The last bits of a sum. Exceptions end a run | Options, the solver's members and the items: their headers |
| loops, tasks | What a callback may do. Second passes. Extending with output steps. No test steps, and its limits. No nested runs. The rules of a task. No Python | `Ending`: run.hpp |
| languages | What is not wrapped. Types. Addresses. Fortran's and Python's rules | C's names: sbx.h |
| bytes, images | Initial values. Shots in order. Other ranks. What is watched for edits. Threads. An image has no bound | `fits_any_box`, and `load` with nothing: state.hpp |
| series, streams | A bound cannot tighten. What a restart and a second pass keep. Erased frames. Lost copies. An unbroken run's file. Its room. No late stream | Options and calls: series.hpp, stream.hpp |
| exchange, exchange-codec | 4,095 plans. Overlap. Damaged blocks halt. Never a looser bound. 1.5 times the memory. The same bits on every CPU. The cap of 2e-4, and its conditions | |
| fft, derivatives | Sizes. Work arrays. Smooth symbols. The mean. Shared memory and threads. Spectra. Symmetry. Thin blocks | The same bits on any boxes, and an update's rules: fft.hpp, derivatives.hpp, update.hpp |
| preload | Which calls are taken. `SBX_BYTES`. Whole numbers. 4,000 and 50,000 calls. Tables. A bound on each call alone. When `auto` compresses | |
| wave, models, surveys | Any later build resumes. Sizes. The equations. The same bits. Whole files. Memory. Doubtful files are refused. Coordinates. Positions and their accuracy. Edited shots and tables. A shot's room | SEG-Y's limits: export |
| export, plan, report, fault-tests, install | Failed exports. SEG-Y's limits. What a plan and the time left leave out. What the campaign does not cover. Versions and unproven packages | The geometry: geometry.hpp. Options: `--help` |

## What went

None of these is a promise or a limit, and each has its own entry.

- How much of its budget a short run, or one with a twin, spends. How the sum of the steps is taken, and what the rounding's test costs.
- What a restart reuses, where nodes put rescued pieces, and how a joining node takes a vote.
- How often machines are timed, which thicknesses are avoided, and how ranks are moved after two crashes.
- The list of causes for which `verify` fails, and of attributes for which a model file is refused. Each message names its cause.
- The second spellings of an export's endings, and the parts of the report, which has headings.
