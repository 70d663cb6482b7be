# Units of traces

## The problem

A trace under 1e-3 of the largest had no limit of its own. With a hydrophone in pascals beside geophones in m/s, every geophone was under that floor, by its units alone.
The audit passed at once, and the worst geophone that was over the floor in pascals was off by twice its limit. The manual told the user to scale the traces, which nothing checked.

## Options

| Option | Verdict |
| --- | --- |
| No floor: every trace has a limit | A receiver that the wave never reaches would make every run exact |
| The user declares each receiver's unit | One more line that can be wrong, and that nothing tests |
| Divide by the level that the checks heard at each receiver, which is stored already | Not built. It comes from 16 samples, so one in eight reads under half of the truth, and it is far higher near the faces where noise enters. Traces in one unit would get floors by chance |
| Divide by the rms of what it reads of white states | Not built. A receiver that takes a mean over `n` nodes reads `1 / sqrt(n)` of one, so its trace would look loud, and lift every other's floor |
| **Divide by the most that it reads of eight patterns of signs in each array, one of them constant** | Chosen |

The audit took those patterns already, to bound what a receiver may yet hear. A single node's weight comes out exactly, and so does the sum of an interpolation's weights.
Each array counts by the size that gives it the same energy as the others, so a pressure and a velocity are compared through the impedance. It takes no step, and nothing new is stored.

A trace's floor is the lower of the two. So no trace loses a limit that it had, and receivers that all read one array with one weight get the same floor as before.

## Result

The shot with a hydrophone and 14 geophones, on 64^3 nodes and a slow link, now takes a second pass. Its worst geophone is off by 1.6e-3, where the limit is 1e-2, and it sends 14 times fewer bytes.
`trace_units_test` has units of 1, 1 / 1.5e6 and 1e-30, for receivers of either array. The last two get the same second pass.

## Units from test waves

Those sizes were wrong for an array with no energy, and beside a layer of air, and [geophones lost their limit](bugs/geophones-lose-their-limit.md).

| Option | Verdict |
| --- | --- |
| Hold a trace only against receivers that measure the same | Not built. A component that is 0 by symmetry would make every such run exact |
| One step of a white probe | Not built. It fills an output array, but not one that sums, and a derivative still reads too much of it |
| **Run an oblique plane wave, in two phases and at two lengths** | Chosen |

The solver then gives each array its size at each node. Two phases leave no receiver in a node, so nothing is left to chance. The lengths are 5 and 31 nodes, between which a real field lies.
Each gives a floor, at half the usual share, and the lowest of all floors counts. So no trace loses a limit that it had.

It takes 120 test steps. There are none if no trace is under 4e-3 of the largest, or if all receivers read one of several arrays and take no derivative, as in `sbx-wave`.

## What it does not do

- In a field of far longer waves, a receiver of a derivative still looks fainter than it is.
- The limit on all traces together is still in their own numbers.
- A result that an earlier release has audited is not audited again.

## In full, as the manual had it at 3ea2fa0d

The manual now keeps only what a user needs. These are the finer rules and the figures that it left behind.

### Faint traces, and units

A shot has a hydrophone in pascals and geophones in m/s, whose numbers are a million times smaller. Give them as they are.

Each trace is held to 10 `tolerance` of its own norm unless it is *faint*. To be faint, it must be under 1e-3 of the largest trace in both of these ways:

- As it stands.
- With each trace divided by the most that its receiver reads of a few test states. Those have random signs, or one sign, and the same energy in each protected array.

So a factor in `sample` never takes a trace's limit away. A faint trace counts only in the limit on all traces together, which is in their own numbers, so the
large ones decide it. A test state is as rough as the grid allows, so a receiver that takes a derivative of a smooth field looks fainter than one that reads the field.
