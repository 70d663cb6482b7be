# Comparing a solver by local steps

Local steps alone [missed two mistakes](bugs/resume-by-local-steps-alone.md), so a real step now comes first, and a resume takes [fewer local ones](restart-on-other-boxes.md). This is the design before that.

## The problem

Each save, restart and resume repeated [the store's experiment](one-experiment.md) with raw exchanges, nearly always to find the solver unchanged. On a slow link a raw step takes as long as
a dozen lossy ones. The floor is to send nothing but the copies that a lost machine had, which are some 0.3 raw steps.

## The design

A rank maps its state and what it receives to its next state and what it sends. If every rank's map is unchanged, so is the step, and a map can be tested with no network. The signature is a digest of all bits that it gives.
Equal bits skip the real comparison. Any other bits bring it, so the signature refuses nothing.

The danger is rounding: test values that are far larger than real ones may drown an edit.

| Guard | Verdict |
| --- | --- |
| One step that receives what it sends, if its answer is within 4 times the real one | An earlier prototype. Equal sizes do not show that the received part has its right share |
| Replay what a real step received | Exact, but not built. It stores a raw step's bytes, which a spare would have to fetch |
| A step for each exchange, with all other inputs at 0 | Not built. A solver with many transposes would pay more than a raw step |
| **Three steps: a probe that receives zeros, a state at rest that receives noise, and a probe that receives what it sends** | Chosen |

The step is linear, so the first two hold the state's part and the received part apart, whatever their units. That is no proof for terms *within* one of the parts, such as two exchanges of unlike size, for which the third is there.
So **the end of a run still takes one real step**. If a start was let in by its signature alone, and that step differs, the run is refused. An edit that lasts is therefore seen as before, though one that local steps miss is seen later.
Only one that all three miss, and that is undone before the end, could pass. We know of none but a solver that tests whether its exchanges are real.

| Who compares | What must be equal |
| --- | --- |
| A save | Those three steps. The sources are tested as before |
| A launcher's restart | Also the program, sbx's build, the boxes, the options, the initial state, the receivers and the energy. It then reads no prices |
| A user's resume of an `advance` | Also 13 steps at other sizes and with sources, the report, and the amplitudes of the steps to come |
| A user's resume of a `step(n)` | It skips only the experiment and the readings. The sweep and its real steps stay |

There is no signature on one machine, for a step that is not linear, or under the preload library. A solver may transpose its model in its first call and keep the result, which a local first call would ruin.
We first allowed that call to be local if the first start's had had no more exchanges than the others. That gave a wrong answer, 97% off, where an earlier shot had filled the solver's cache.
Now every start begins with two real steps from rest, one of them with all sources, and a real call of the energy.

We wrongly took zeros and noise to be as harmless as an echo. A tester's solver transposes its rocks' numbers and looks them up in a table, and it crashed at its first start.
So there is a signature only if a state at rest sends nothing but zeros, which shows that every exchange is linear in the state.

## What it gains

Bytes on the link in raw steps, by `python3 -m bench.bill`, on 192^3 cells and 8 machines. Each is one run, on a host too busy for its seconds to mean anything. The bill checks no answer; the tests below do.
The column for 0.4 is an earlier measurement, and the step's own code has changed since.

| | 0.4 | The signature | And no reading of the prices | With certificates, and a save's copy in memory |
| --- | --- | --- | --- | --- |
| Looks, saves and the end, in 600 steps | 32 | 19.8 | 19.9 | 19.9 |
| Restart on a spare | 4.0 | 1.5 | 0.7 | 0.7 |
| Resume by the user | 8.6 | 1.2 | 1.2 | 1.2 |
| Restart with no spare | 21 | 16.8 | 16.8 | 15.7 |

A first run, of an earlier build with the bill's prototype and on starved cores, showed no gain at all: 31.1, 4.7, 9.3 and 17.3. We did not find why, and no later run repeated it.

It costs a first start 19 more test steps, of which one is real and from rest.

**The save's copy of the state** now waits in memory. On 192^3 cells and three ranks, the ranks' peak rose from 443 to 457 MB in a lossy run, and from 327 to 330 MB in an exact one, with the same traces.
The steps that held a save took 0.36 to 0.63 s before, and 0.32 to 0.49 s after, where a step takes 0.03 s. That is within this host's noise, and far from a floor of two steps for the coding.
On a fast link, three local steps are dearer than the one real step that they replace.

## With no spare

Stored prices now serve on other machines, if the boxes and the lossy groups are the same, after one reading and one proof. A test shows that for a solver with fixed boxes.

**`sbx-wave` gains nothing by it.** We first guessed that its ranks only trade boxes, and keyed the digests by box. They do trade them, but in the bill the mesh also turns from 4 x 2 to 2 x 4 once two ranks share a machine,
so all is priced anew. A restart would have to keep the stored mesh. Traded boxes also change the signature, since a local exchange takes its blocks in the order of their peers.

Mending the copies after the first step was not built. It took 1.2 s of a 23 s restart in the starved run, and would send the same bytes later. Meanwhile the only checkpoint would have pieces on one disk.

## Tests

`local_signature_test` has waves with a Poisson solve, whose potential crosses the network in units from 1e-9 to 1e9. One edited cell is refused before any step, and an edit that hides from local steps is refused at the end.
In 208 seeded resumes, with edits from 1e-7 to 1 of a cell, the start, a source or a yield, the outcome was always that of the full comparison. Those runs were exact.
