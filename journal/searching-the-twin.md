# Searching the verdict for a mode that it misses

Written by a model. The code is in `src/verify/verdict/tiers.cpp`.

## The search

The twin is one draw of the noise, and no search had aimed at that. `tests/accuracy/twin_search.py` runs the real library on sheets of 256 to 4,096 nodes, for 150 to 300 steps.
Each has one mode that the field lacks, and that grows just enough to take the error to about 1 to 3 tolerances. A run is *over* if its first pass was, and *missed* if it ended so.

| Mode | Runs | Over | Missed, with 0.6's verdict |
| --- | --- | --- | --- |
| A standing wave grows exponentially | 300 | 86 | 1, by `balanced`, at 1.07 |
| A real mode does | 300 | 124 | 0 |
| Two nodes do | 300 | 113 | 0 |
| One mode feeds another | 300 | 22 | **6, up to 2.17** |
| The same, damped and with a full budget | 426 | 53 | **20, up to 2.45** |

## One mode feeds another

The fed mode's energy grows as the square of the age, times the square of one Gaussian number. The twin took a steady rise to be in many modes, and so to be measured. Its further eighths gain only a factor of 3 against such a rise.
With the budget spent, a rise of a fifth breaks the promise, and the draw is that much too low in a third of the cases.

| Option | Missed of those over, in the last row |
| --- | --- |
| Count a steady rise 64 times, as a rebound | Not built. [It failed sound runs with a CPML](search-for-wrong-answers.md) |
| **A twin that has risen is followed by another, up to three.** Each must hold | 6 of 43, where the same seeds had 12. The rest hid behind the other modes' damping |
| Three twins always | Not built. About 3% by those odds, for 2.8 more times the run's steps |
| **And a run that foresees a twin spends a quarter of its budget** | **3 of 38,** at 1.02 to 1.43 tolerances |

The second change costs one bit for each noisy value, in the real steps only. A mode must then grow 20 times as much to matter, so the search aims higher too. A fading field spends far less anyway, and pays nothing.

My first test of a rise took the highest late eighth against the lowest early one. An energy that wobbles by a tenth then drew three times. It now compares three eighths with three or more, and allows for their wobble. The first test gave the 6 of 43, and 1 of those 38.

With both changes and the next, 627 fresh runs of all four kinds had 147 over. Only the short twin below missed one.

Three of 38 is a known wrong answer, so the work went on.

## Draws until a mode cannot hide

I printed the three twins that missed. Seed 287's energy fell smoothly from 0.74 to 0.36, as a sound damped solver's does. **Nothing in one curve could have told it,** since any sum of decays bends upward too.
A mode's part in a draw is its expected part times the square of a Gaussian number. So one draw hides it with odds of `sqrt(energy x exposure)`, where the *exposure* is the booked error over the room that is left. That is 0.4 for a run that spends a quarter of its budget.

| Option | Why not, or why |
| --- | --- |
| Spend less | The odds fall as the square root. To reach 2e-3 takes 7 more bits a value, in every shot |
| Kicks at several ages in one twin | The fed mode is their integral, whose second degree of freedom is 40 times fainter than its first |
| Go on for twice as long | It halves the odds, for the price of a whole draw |
| Repeat the real run with a 64th of the noise | It measures the true error, but serves no later shot, and must replay the output's effects |
| Seed the twin with the real noise, which the sum of the steps has | That knows only modes of frequency 0, such as this search's |
| **Compare the draws with each other** | Many modes give every draw the same energy, whatever they do. So the draws' range bounds the part of a few, and damping hides nothing. `k` draws hide a mode with odds of `(range x exposure)^(k/2)` |

Twins are now drawn until those odds are under 2e-3, and eight at most. Each must hold as before, and a rising one is still followed by full ones. The further ones end with the run's steps.
They may end at a quarter or a half of those, with the range raised by the fourth power of what is left. A stored twin serves a later shot only up to the exposure that its draws cover.

My first version gave later draws a checkpoint's error if the job had been stopped during the verdict. They then differed from the first by 5%, and a test of stops ran out of starts. All draws now have the first one's kinds of error.

### The balance had the same hole

With the twin mended, 2,000 fresh seeds of `shear` and 1,719 of `chain`, which has three modes in a row, had 182 over and **two misses by `balanced`,** at 1.73 and 1.02 tolerances. That is the main job's tier.
The probe's drift from a fed mode falls as the root of the nodes, so a large grid always passes it. The real state's limit takes 8 e-folds for granted, where such a mode gains 3.

A tighter limit on the real state would need 800 times less, which float32 does not have. But a fed mode *bends* a probe's energy by the same share on any grid, and a bias does not. So `feeds_no_mode` reads the second difference after 2, 4, 8 and more steps.
Round-off falls behind the square of the age, so a sound solver passes once the draw is long enough. Up to three draws bring the odds to 2e-3.

### What it finds, and costs

| Family | Nodes | Fresh runs | Over | Missed |
| --- | --- | --- | --- | --- |
| `shear` | 256 to 4,096 | 4,000 | 88 | 0 |
| `chain` | The same | 3,000 | 250 | 0 |
| `shear` | 36 times as many | 531 | 15 | 0 |
| `chain` | The same | 417 | 28 | 0 |
| The first four kinds, once more | 256 to 4,096 | 1,189 | 231 | 0 |
| `closed_chain`: no damping, 600 to 1,200 steps, a tenth of the budget | 36 times as many | 94 | 13 | **1, at 1.07** |

Seeds 39, 287, 5215 and the balance's two now end exact. `stability_search_test` passed 250 fresh seeds, so none of its stable solvers took a needless second pass.

| Run | The verdict's steps before | Now |
| --- | --- | --- |
| `sbx-wave`, 50,000 steps on 64 x 64 x 16 nodes: the probes' part | 4 | 52, of 2,230. Larger grids need fewer |
| `tiers_test`, 1,000 steps: closed box; sponge with `net_input` | 35; 5 | 43; 10 |
| A sponge without it, leapfrog; staggered | 1,566; 1,566 | 1,806; 2,571 |
| Attenuation; Runge-Kutta | 1,431; 1,431 | 2,436; 3,446 |
| A CPML that has faded | 1,021 | 1,021 |

A later shot pays none of that for its twin. No run's bytes have changed. The verdict of `examples/elastic` takes 1,839 steps, against 1,546 with one twin, and 2,757 with a whole second one. It now has 2.5 test steps for each real one, where it had 2.2.

### What is left: a chain that balances

I aimed the last family at the gap that I saw on paper. Three modes in a row gain as the fourth power of the age. Their bend in a probe's first steps is `sqrt(20 M / nodes)`, where a pair's is `M`, so a large grid hides it.
The real state then gains 5 times the excess over the run, where its limit allows 8 times the room. So such a run can pass until about 1.25 tolerances, and beyond by luck. It is the known issue `chain_of_modes_balances`.

| Option | Why not |
| --- | --- |
| Extend the bend by the fourth power | In float32 that takes 11% of 50,000 steps on 65,000 nodes, and 2% on a billion |
| Hold the bend to the chain's smaller size | The draws then need about 3% of the steps on any grid. But a smooth bias of 1e-13 would send the main job to a twin, and I could not measure that at its size |
| Allow the real state twice the room, not 8 times | It catches nine in ten, and a long balance takes 16 times the steps |

## A wave at its turn

The balance took two steps of the real state. A wave that gains by its velocity gains nothing while it turns, and the mean gain around a turn goes as the square of the steps. On a large grid no probe sees one mode, so nothing else would.
The limit now goes as that square too, up to 32 steps. A run in double still passes in two. One in float takes about ten more.

## A short twin, which lost

A twin takes 1.25 to 1.75 times the run's steps. The steps past the run's are there in case a growing mode had a small share of the kick, and each eighth raises such a mode by e or more.
A fading run has spent about 1e-4 of its budget. If both that and its round-off, with its margin of 64, could be 64 times larger, then a mode must be 64 times larger to matter. That is worth four eighths.

So I gave such a run's twin 64 times the round-off, and ended it with the run's steps. On the elastic example with 400 steps, the verdict took 418 steps in place of 844. On paper its odds of a miss were 3e-4, far better than those of a run that has spent its budget.

**The search got one past it,** of 59 such runs that were over: seed 10229, at 3.07 tolerances. The whole twin catches that one. The kick had a fortieth of the mode's usual size, and the twin's own noise then cancelled it.
I suspected the codec of pulling a slow change back, but its error's slope against that change was -0.013 +- 0.007. So it was luck, which a run of that kind did not need before. It is in the history, and "Take the short twin out" removes it.

What stays is the order. A coda that would have to fall eight times as fast as the run has so far now comes after the twin. A run passes if either holds, so that detects as much.

## Closing the chain

A model of the balance gave these odds of a miss, at worst.

| The real state's limit | Missed | Steps of a long balance |
| --- | --- | --- |
| 8 times the room, as it was | 11 to 17% | 1 |
| Twice the room | 1 to 2% | 16 times as many |
| Half the room | About 0.2% | 256 times as many |

A bend by the fourth power left chains of four, missed in 4 to 5%. A twin for every run takes 1.5 to 3.5 times its steps. None of those was built. The last row would also let a bias of 1e-12 a step send the main job to a twin.

They all read the real state's own gain, `2 g x y`, where `x` is the grown mode and `y` the one that feeds it. Both are small, and `y` by chance. **`has_no_driven_mode` adds a probe to the real state,** which brings its own `y`.
The gains of several such draws scatter by `2 g x` times a mode's share of a probe. A bias is the same in each and drops out, and round-off only adds scatter. So draws go on until a chi-squared bound rules such a mode out at odds of 2e-3.
To raise one mode from the noise, `g` must be larger on a larger grid. That signal falls as the root of the nodes, as round-off's scatter does, so the test gets no dearer with size.

It assumes a chain of up to five. A longer one needs less `g`, but gains fast enough for the old test, apart from luck that I put at up to about 1% by hand.

| `closed_chain` | Runs | Over | Missed |
| --- | --- | --- | --- |
| 36 times the nodes, from the seed that 0.7 missed | 60 | 9 | 0 |
| 9 times the nodes, fresh seeds | 354 | 52 | 0 |

Every one of those runs failed the verdict, over or not. So few runs cannot show odds of 2 in 1,000, which rest on the bound.

Two mistakes cost sound runs a twin. A field at few nodes has more round-off than a probe, so it is now lowered until they have the same. And an energy in float hid the scatter, which I first counted six times too high.

| `sbx-wave` by `fft` on two machines | Test steps in 0.7 | Now | Bytes sent, over 0.7's |
| --- | --- | --- | --- |
| A closed box, 64 x 64 x 16, 50,000 steps | 2,610 | 4,886 | 1.0005 |
| A closed box, 96 x 96 x 32, 2,000 steps | 369 | 418 | 1.000 when measured alone, and 1.04 with the release's other fixes |
| A sponge, 96 x 96 x 64, 2,000 steps | 283 | 288 | 1.001 |

Each is one run, on a loaded host, so it gives no times. The first row is the worst case: a long run on a small grid, where the old balance was long too. By the formula, 6,300^3 nodes need about 250 more steps. That was not measured.
