# How often to save

## The problem

The interval was the user's, but for early saves after failed starts ([sick-disks.md](sick-disks.md)). Those knew no rate. With a failure every four hours, each start still made a dozen
needless saves. With one each hour, the interval went back to ten minutes, where three are best. And any good end forgot the failures, also the restart that takes a machine back.
One run that lost a second machine soon after that gained 23 steps in 290 s.

## The options

Young's interval is `sqrt(2 C M)`, for a save's cost `C` and a mean time `M` between failures. The table has the time lost, over the steps' own. It is from a **simulation** of the real `Interval`
(`time_under_failures` in `sickness_test.cpp`): 2,000,000 steps of 1 s, saves of 5 s, restarts of 30 s, exponential lives, one seed, and a user's interval of 600 s. No real job was timed, and the run with the returning machine was not repeated.

| A failure every | 60 s | 5 min | 1 h | 4 h | 24 h |
| --- | --- | --- | --- | --- | --- |
| Always 600 s | Not run | 255% | 10.8% | 3.3% | 1.3% |
| Early saves alone, as before | 193% | 55% | 11.0% | 3.9% | 1.6% |
| **Young's rule, from the last eight failures** | 144% | 34% | 6.7% | 3.2% | 1.3% |
| The same, told the true rate | 133% | 33% | 6.4% | 3.2% | 1.3% |

## What was chosen

- The roster keeps the *steps* of the failures, and not their times. A wait in the queue then counts as no calm, and the machines' clocks need not agree. Lost steps are not counted, so `M` is a little low.
- One failure changes nothing, since it says little of a rate.
- `C` is the last save's pause, and at least four steps, which stand for its checks and its bytes on the link.
- The early saves stay for a start that saved nothing. An average over eight failures would follow a sudden burst too slowly.
- A run that saves only by steps gets no rule by the clock, apart from those early saves.

Each run has its own roster, so a survey's next shot begins with no history.

## In full, as the manual had it at 3ea2fa0d

The manual now keeps only what a user needs. These are the finer rules and the figures that it left behind.

### Saves after failures

Your interval is the longest. After a run's second failure, sbx saves every `sqrt(2 C M)`, which is Young's rule. `C` is the time that a save
holds the steps up, or four steps if that is more. `M` is the time in steps for each of its last eight failures, and grows in calm times. With saves of 5 s and a failure each hour, that is 190 s.
A stop, or a restart that takes a machine back, does not reset it.

If the last start failed before it saved, the first save comes within two seconds, and the time to the next grows by half each time.
So a run ends however often it fails. A run that saves only by steps also does that after two failed starts in a row.

## Dear checks

On 128 machines a job lost a machine at step 130, 115 s after 154 s of checks and before any save. No failure had come yet, so the interval was the user's.
A start whose first step comes 30 s or more after its restore now saves at once, unless it has resumed a checkpoint. Until two failures give a rate, its own age then stands for `M`.
With 480 s of checks and saves of 5 s, the next save follows after 70 s, and ten minutes are reached after ten hours. By that formula, ten calm hours spend 1.5% in saves in place of 0.8%. No real job has shown it yet.
Quick starts keep the user's interval: theirs are small jobs, which seldom fail.

## A machine that returns

One real job, with four machines in network namespaces, no spare and an interval of 600 s, had a machine cut off six times for 7 s. It was taken back after the first time, and lost again 9 s later.
That second failure cost the steps since the return, since one failure changes nothing. The run made 15 saves in all and ended in 269 s, with a state error of 8.4e-4.
A failure before the first save has no step, and is not counted in the rate. `Interval.TakingAMachineBackForgetsNoFailure` drives the real protocol through a return.

## A calm run, since 0.7

On 128 machines a run with no failure made nine saves where four were asked for, and a user on a few machines got 13 for 3. Both had checks of over 30 s, so the start's own age stood for `M`.
That says that a failure is due after two minutes, on any number of machines and with no evidence.

| `M` before any failure | 16 machines | 128 | 1,000 | Verdict |
| --- | --- | --- | --- | --- |
| The start's age, as in 0.6 | 45 s | 45 s | 45 s | Slow checks say little of a machine's life |
| Endless | 600 s | 600 s | 600 s | On 1,000 machines the first failure would often take ten minutes of steps |
| **That age, plus twelve days over the machines** | 600 s | 283 s | 110 s | Chosen |

Those are the intervals by the formula, for saves of 5 s at an age of 200 s. Twelve days is a guess, and the interval goes by its root. The first save after dear checks still comes at once.
On 64 machines or more, one failure now gives a rate. A warm restart has no dear checks, and would else have gone back to the user's interval until the second.

`C` was only the time of the coding, which is a third of a save's pause. It now has the checks before it too.

**Why a save took 11 to 20 s** on 128 machines, where a piece needs 0.4 s of link. On four ranks, the log of one save has 1.69 of its 1.85 s between the first copy and the second, which is 32 steps.
So it is the pacing, and not the rounds: copies were spread over a quarter of the interval, there 25 steps of 0.4 s. A failure in that time loses the save.
They are now spread over a twelfth. From an interval of 384 steps on that changes nothing, since 32 steps were the most. The rounds on many machines were not counted.

**Time in steps that count,** with a loss every `M` seconds, is about `1 - (R + L) / M - sqrt(2 C / M)`, for a restart `R` and a time `L` from a save's step until it is saved.
For 80% at 210 s with a restart of 20 s and `L` of 3 s, a save may cost only 0.9 s. That is arithmetic, and no job has shown it.

## The save straight after a restart

On 480 machines a restart saved three steps after its resume, which held it for 7 s. Two things can cause that.
Young's rule needs a timed step, and until then the early saves applied, though the last start had saved. And the interval ran from the restore, so 25 s of checks counted as work that a failure would lose. Every restart repeats those.

Now a start that is stepping waits for the timing, and its first interval begins with its first step. A start that has measured new prices still counts its checks, and saves at once if they were dear. So does one whose forerunner saved nothing.
The gain is at most one save in each restart. It has been tested on `Interval` alone, and not timed on separate machines.

A save's own tests were left as they are. On one host, with a save in 100 steps, a save cost 12 plain steps of CPU time: 5.5 for the sum's test, 4.6 for the piece and 1.7 for the comparison.
One trial for both tests would spare about 0.5, and each of the others needs a new design.

## A loss every 210 s

The real `Interval` was driven by a **simulation** of the run on 480 machines: 50,000 steps of 0.54 s, and a save that is confirmed as long after its pause as that took. Losses come at random, or evenly within a tenth. Each figure is the time in steps that count, in percent, over 20 seeds.

| Losses | Restart; save, s | The rule of 0.7 | Now | The best fixed interval |
| --- | --- | --- | --- | --- |
| Random | 60; 7 | 53.9 | 53.8 | 55.4 |
| | 60; 4 | 59.2 | 59.2 | 60.2 |
| | 35; 7 | 60.9 | 60.9 | 62.5 |
| | 35; 4 | 66.8 | 66.7 | 67.8 |
| Even | 60; 7 | 47.6 | 48.6 | 51.5 |
| | 60; 4 | 52.9 | 54.2 | 55.7 |
| | 35; 7 | 56.3 | 57.5 | 62.8 |
| | 35; 4 | 64.3 | 64.4 | 66.9 |

So the rule loses little, and the restart and the save decide. Under even losses the best fixed interval puts a save just before each, which no rule can count on. The real run had 37%, since it also had its looks, slow first steps and other faults.

| Change | Result |
| --- | --- |
| **A start that has timed no save takes it for nine steps, not four** | Kept. On 128 machines the first save after a loss had come after 25 s |
| **On 64 machines or more, their number shortens the interval after any start** | Kept. It had needed checks of 30 s, so a restart for other seats, or the user's resume, went back to 600 s. Its first form took a save for free until steps had been timed, and so also in a start that only audits |
| **An audit's time counts for `M`, and its saves' whole wait for `C`** | Kept. After two losses, the audit of 190 steps on 128 machines had saved every 12.5 s, for 4 s each, since no step was added to `M`. By the formula the interval now grows to 33 s in 180 s. It was not timed |
| Add the checks and the lost steps to `M` | From -0.7 to +3.4 for even losses, and at most 0.1 for random ones. Not kept |
| Only one early save after a start that saved nothing | 0.3 to 0.4 for random losses. Not kept: a burst of failures needs the later ones |

Before its first failure a run on 128 machines still saves about every 280 s, and one such run lost 160 steps by that. It happens once in a run.
