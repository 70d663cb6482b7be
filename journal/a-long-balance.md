# A long balance on a small grid

Written by a model. The code is `Tiers::balances_within` and `budget::thrift_for_balance`.

## The problem

`bench.overhead long --grid 64 64 16 --seed 8203` took twice 0.6's time. Its verdict took 83,008 steps against 3,417.

The suspect was the commit that let the balance stay on the star. I printed each sample's mean and doubt, over the limit:

| Route | Steps | Mean | Doubt | |
| --- | --- | --- | --- | --- |
| Star | 5,300 | -0.55 | 0.52 | Out of steps. All of them were thrown away |
| Whole blocks | 12,000 | 0.80 | 0.35 | Out of steps, so a twin followed |

Neither route had a bias that those figures could show. **The test simply needed more steps than it was allowed, and 0.6 had passed by luck.** Round-off moves the energy by a random walk of 1.3e-9 a step.
The limit was 2.5e-11 a step, since the run had left only 0.16 of its budget. The mean and twice its doubt fit under that after about `(2.7 x 52)^2` = 20,000 steps.

There was also a fault the other way. Each round of samples rescaled the state by 0.68 in energy and kept the limit, which so grew by half in each round.

## Options

| Option | Result |
| --- | --- |
| Keep every sample, and merge them in pairs as they grow many. Allow 3/8 of the run on the star | Built. It ends the rounds and their fault. **Alone it still took a twin:** 89,161 steps |
| Allow for the mode's growth during the test, as `exp(8 n / T)` | Not built. It is weaker against growth by a power of the time |
| A tighter test of the probe, which proves more e-folds | Not built, for the same reason. It would gain 2.6 times |
| Read the real run's own energies | Its noise moves them 25 times as much as round-off does |
| **Leave more of the budget** | Chosen. The limit is 8 times what is left, so the steps go as its inverse square |

With `a = 0.019 rounding T / (nodes tolerance^4)`, the balance takes `a / left^2` of the run's steps. I fitted the factor on the run above. A step of it costs about two real ones, and a bit more for each noisy value about 15% of the time.
The best share to leave is then `(20 a)^(1/3)`. So 50,000 steps spend about half of their budget on 64 x 64 x 16 nodes, and 0.9 on 192 x 192 x 32. From about four million nodes they spend all of it.
Plain plans are left alone, since their bytes rise faster.

| That run | Steps to judge | MB | The state's error |
| --- | --- | --- | --- |
| 0.6 | 3,417 | 1,112 | 7.2e-4 |
| Before | 83,008 | 1,051 | 7.2e-4 |
| Now | 1,155 | 1,101 | 5.2e-4 |

Less noise detects nothing less. The limit's rule is the same, and it is no longer loosened.

## What is left

On a quiet host, with seed 9117 and three turns, the run took 40.2 s against 0.6's 81.5, and its overhead was 33 to 35%. The aim is 12%, on a far larger grid, which was not run.
Of the 10 s, 5.8 are test steps, and 1.8 the nodes' first wait. That verdict took 2,563 steps, and another seed's audit 390. The balance's steps fall as the nodes rise.
