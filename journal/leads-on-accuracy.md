# The leads on accuracy

A model followed up each suspicion about the checks, the ledger and the traces. "By reading" means that no run was made for it.

## The searches

| Search | Seeds | Outside its limits | Sound, but refused or taken again |
| --- | --- | --- | --- |
| `resume_search_test`, three times as the code changed | 0 to 1,999; the first time 150 to 2,249 | None that lost a bit. The worst used 0.90 | None refused |
| `search_test`, before these fixes | 0 to 1,999 | None | None. Seed 1016 passes |
| `stability_search_test`, before these fixes | 1,600 to 2,049 | None | Seed 1601 |
| `stability_search_test`, after them | 900 of those under 1,600 | None | None |

In the last run of the first, 1,562 clients were lossy, 1,184 had traces, 356 had halos, 325 a contrast of over 100, and 552 were restarted on other ranks. Of 496 edits, 325 were refused. The other 171 ended within 0.88 of their limits.
The counts of traits leave the refused ones out.

**Seeds 517 and 795 of the resume search fail, and the fault is the test's.** Each has one receiver, on the line about which the pulse is odd, so its trace is only the solver's own round-off. sbx ran both exactly. Their starts
differ in last digits or in the order of a sum, which the reference does not repeat. With equal starts both pass, with an error of 0. [The reference now repeats them](changed-tests-checked-a-third-time.md).

**Seed 1601 stays a second pass.** Its twin fails: a checkpoint's error gains energy in this CPML as the square of its age, to twice its first in 300 of 1,232 steps. The first pass had 0.44 of the tolerance with its lossy restart, and 0.13 without.
So the gain is real, and the verdict cannot bound it. The answer is right.

## The leads

| Lead | Outcome |
| --- | --- |
| Mispriced uses with sbx's own plans, or with prices that a later shot reuses | By reading: each run looks at its own real steps, wherever its prices came from. `looks_test` uses sbx's own plans |
| One moved receiver among 10,000 | Run: refused, and the message has its number |
| A step that changes with time only in slow cells | It did pass the sweep. [Mended](bugs/faint-changes-in-every-step.md) |
| The sweep takes two steps for alike at 96 round-offs | The same |
| One sum for each step's sources | A faint hum could be added. Mended there too |
| `same_sources` goes by 1e-5 of an array | Wrong both ways. [Mended](bugs/route-taken-for-a-moved-source.md) |
| `require_replay` goes by 1e-5 of an array | Not tried. Hidden state that faint is the client's word |
| The energy may change by 2% at a resume | By reading: the budget keeps 5% in hand |
| `Fft::forward` and `backward` leave the mean to the codec | Traces were 1.35 times over their limit. [Mended](bugs/noise-moves-the-mean.md) |
| Other modes with no energy may drift unseen by the audit | The audit runs them, but **with one draw**. The case above seems to be a draw that was ten times too low. [A search](#a-search-for-a-low-draw) found no other |
| A drift in a run with no traces | It has no energy, so it breaks no promise |
| Restart errors may add up in a static stress | By reading: [they are booked in norm](bugs/restarts-add-up-in-norm.md), whatever their direction |
| `examples/migration.py` may miss 8.2e-4 when it is resumed | Run on one rank with 9 stops: 7.1e-4 |
| `error_estimate` over the tolerance with exit code 0 | By reading: it can be, since it goes by the peak that lasted, and the promise by the highest. The same error against that is held to the tolerance |
| `step` stops on old totals, and `audit` judges newer ones | [Mended before](bugs/limit-error-passed.md) |
| `Derivatives` builds its modes on each rank | [Safe](bugs/edge-modes-differ-by-rank.md) |
| By edges, the look's reference shares the cut; the cut's bias is an estimate | True, and still an estimate. A fifth of the resume search goes by edges, and none of it was over. Those runs have at most 600 steps |
| The measured round-off is not in a checkpoint | By reading: each start measures it before its first step, and the record has the looks' factor |
| The audit, `cover_step` and shared prices trust noise at rest | By reading: the looks book what that leaves out, for each order of uses, and the audit's noise is scaled to what was booked |
| The coda and the twin repeat the typical step | By reading: the sweep has shown the others to be the same, but for a filter, whose period they keep |
| `Precedent::trace_noise` shares the old guess | By reading: each shot runs its own noise. The shared figure can only lower what that allows |
| The traces' noise reads low in one draw of ten | That estimate no longer passes any trace by itself in sbx's loop. See the search |
| A Born step that reads a finished lossy series | Not run. The tolerance covers a run's own steps, as the manual says |
| An initial state from a lossy run is compared only to 1e-5 | Run: an exact rerun kept 2e-6. [Mended](bugs/exact-rerun-kept-an-error.md) |
| A resume on another CPU, with a coefficient that is a small difference in an array with energy | Run: refused. [Open](bugs/small-difference-on-another-cpu.md) |
| Trapped noise outlasts the forecast of a fading field | Open, and outside the promise |
| Memory and room at a large size | [Measured and mended](bugs/memory-of-a-save-in-a-verdict.md) |

## A search for a low draw

A ring of 200 to 296 masses on each of two ranks sent its forces through a plan, with weights that let the noise reach the mean. One receiver read the displacement, so a single drifting mode had nearly all of its error.
Each seed had other weights and waves. An offset of the field set how much the trace could bear, from a first pass that nearly always failed the audit to one that always passed.

| Offset | Runs of 100 steps | First pass accepted | Worst error, over the limit |
| --- | --- | --- | --- |
| 0 | 1,200 | 1 | 0.35 |
| 6 | 600 | 37 | 0.49 |
| 12 | 600 | 323 | 0.28 |
| 25 | 600 | 598 | 0.18 |
| 50 | 600 | 600 | 0.09 |

Another 551 runs of 1,000 steps had 0.34 at worst. None was over its limit, so the audit was left as it is. That bounds the risk, and does not remove it: a margin on a random draw always has a tail. A second draw would thin it, at up to a whole run's steps.
