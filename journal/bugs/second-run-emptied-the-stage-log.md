# A second `Run` emptied the stage log, and a review of two fixes that the star redid

**Cause.** Each `Run` opened `stages-RANK.csv` anew. A survey kept only its last shot, and an inner run wrote over the outer one's lines.

**Fix.** A process opens each file once, and its runs share the stream. Opening to append would have kept an earlier job's lines too.
**Test.** `StageLog.KeepsTheStepsOfEveryRunOfAProcess`.

**Not done.** The file is named by the rank in the run's communicator, so teams that run side by side need a folder each.

## The review

A model that wrote neither version read both fixes beside 0.4's (70c341b8). It found nothing to mend.

| Fix | 0.4 | Now | Checked |
| --- | --- | --- | --- |
| [The longest line](long-lines-looked-stuck.md) | No edge modes over 65,536 points along x, or along y if rows may get noise | `Star::suits` refuses that length along either axis, before it separates a symbol. `Fft` and `Derivatives` both ask it | The loops that are quadratic in a line (taps, principal modes, `Dense` products) each give a sign of life. `fft_long_side` and `long_line_taken_for_stall` pass |
| [The floating-point mode](clients-arithmetic-inside-a-step.md) | A `DefaultArithmetic` in each of seven entry points | The three that plan keep it, and the others have it in `ClientsCall`. An update runs under a `Pause`, which hands back the client's modes and flags and keeps what the update changes, also if it throws | `rounding_mode_in_a_step` and `traps_in_a_step` pass. `Laplacian.RunsTheUpdateInTheClientsFloatingPointMode` holds the callback |

The limit is stricter than 0.4's in one case: a grid whose y is over 65,536 and is not cut now sends whole blocks both ways. That costs only bytes.
