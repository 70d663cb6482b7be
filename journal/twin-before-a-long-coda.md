# A twin comes before a long coda

**The problem.** Ten marine shots of 1,000 steps over one model, with a CPML and no `net_input`, called the step 2.84 times as often as was asked.
The kick was shared already. But each shot took a coda of 1,316 steps, since a coda asks the real state and so serves one run.

**The floor.** A coda of `c` steps needs a kick of `T`. A twin takes `1.25 T`, needs no kick, and serves later shots. So a coda pays only if `c` is under `T / 4`, even for a lone run.

| Option | Calls over those asked for |
| --- | --- |
| As it was: a coda of up to `1.25 T`, and then a twin | 2.84 |
| The second shot takes the twin in place of its coda | 1.70, by a count. Not built |
| **A coda of up to `T / 4`, then the twin, and only then the long coda** | 1.62 |
| **And the twin has 1.5 times the round-off that its run needs** | See below |

A run passes if a coda and its kick hold, or if the twin does. That is the same in any order. A run whose twin fails now pays for the first stretch of a coda twice.
Lone shots with a sponge gain too: 1,426 extra steps in place of 1,782 to 1,872.

**A wrong guess.** I expected 1.47 from the order alone. The second shot took the twin again: its energy lasted a little longer, so it had a little more round-off than the first twin had been given.
The margin makes the twin and the kick stricter by that factor, on top of one of 64.

**The order is stored,** as one byte in format 2 of the verdict. Without it, a job whose allocations are shorter than a twin and a coda could go round the two for ever.

**Tests.** Two clients that were meant to end by a coda now ended by a twin, so each fades faster: `RunsAFadingStateOn`, and the campaign's `coda`. The first one's old solver has a test of its own.
