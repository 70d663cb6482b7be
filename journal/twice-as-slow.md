# A machine that is twice as slow, among machines that drift

## The problem

In [the rehearsal](rehearsal.md), a machine that worked 2.4 times as long as the median was never replaced. Sound ones took 0.4 to 1.9 of the median, and changed places within minutes.

The benchmark's own readings were not logged, so why it named nobody is not known. But keeping the machine was right. The slowest sound ones stood near 2, and a step took 3.1 times the median.
So a spare would have gained an eighth of under 600 steps of 0.2 s, which is 15 s, for a restart of 42. A long job would gain, and three things would have stood in its way.

| Rule | Why it misses |
| --- | --- |
| 2.3 times the median in four benchmarks | A machine at 2.4 reads lower by chance, and one at 2 always does |
| Replace only if the steps have slowed by a quarter | From 1.9 to 2.4, with half of the step on the links, is a sixth |
| [Seating](seats-by-speed.md) sees no gain if the slowest machine works under 0.6 of a step | That held in 15 of the 27 readings of three runs, since a step was the link's time plus the slowest machine's. It is unchanged |

## The simulation

`health_policy_test` drives the real policy for 10,000 steps. Each sound machine's slowness has a spread of 0.33 in the logarithm, is cut off at 0.4 and 1.9, and is forgotten in 10 minutes. Readings vary by 3%.
For one minute in five all steps take 1.7 times as long, as they did beside a save. The benchmark is taken to see all of a machine's slowness, but the real one times only multiplications, and may see less.

It found a worse fault than the one that I looked for. A machine was blamed if it had slowed 1.5 times and the steps had too. Among many machines some always have, so any slow stretch of 20 s blamed one.

| Jobs of 50, on 8, 32, 128 and 1,000 machines | Before | With the drift rule alone | With the ten-minute rule too |
| --- | --- | --- | --- |
| All are sound, and one is named | 46, 50, 50, 50 | 3, 0, 0, 0 | 4, 0, 0, 0 |
| One turns 2.4 times slower at 500 s, and is out at the first change of machines | 44, 31, 12, 0 | 45, 50, 50, 50 | 49, 50, 50, 50 |
| One is twice as slow from the start, among nearly equal ones, and is replaced | 0, 0, 0, 0 | 0, 0, 0, 0 | 48, 50, 50, 49 |
| One of those turns twice as slow, and is replaced | 50 in each | 50 in each | 50 in each |
| One is twice as slow from the start, among drifting ones, and is replaced | 0, 0, 0, 0 | 0, 0, 0, 0 | 29, 29, 2, 0 |

The third row takes 15 to 17 minutes on average, and the fourth 2 to 3. In the last row, a large job always has a sound machine at 1.9, so a spare would gain 3%.

## The two rules

**Drift.** No fault makes a machine quicker. So the largest gain of any machine since the last healthy benchmark shows how far sound ones drift, and a loss counts only beyond its square.
Eight machines are too few to show that every time. One odd reading in the healthy benchmark also blunts the rule until the next.

**Ten minutes.** No one reading tells 2 from 1.9, but sound machines do not stay there. One whose mean is 1.95 over ten minutes, with no reading under 1.75, changes places with a spare. It is not named as slow.
The gain is reckoned against the slowest machine that stays, and must be a tenth of a step and pay twice. A run with over 20 minutes left takes a benchmark every five while it follows such a machine.
Each change uses up a spare, so they cannot go on for ever.

Neither rule has run on drifting machines.

## On 256 machines

A run with neither rule and no fault of ours named a link as 3.3 times slower, while a save's copies were in flight. It also named processors as 2.6 times slower, of which 42% were stolen just then.
The limits of 3 and 2.3 came from a few machines. In the logarithm, the worst of M lies sqrt(2 ln M) deviations out, so beyond 32 they now grow alike: to 4.0 and 2.9 at 256, and 4.7 and 3.2 at 1,000.
The table above is from before that. In a large job, a machine at 2.4 now waits for the ten-minute rule.

A restart took over 100 s there, and a step that saves 20. The gain was reckoned from the last 2 s of steps, so one such step could make any restart seem to pay.
It now goes by the quickest 2 s while the machine was suspect, and a machine gets credit for no more than its own slowness.
The run made just such a restart at step 72 of 400, for one machine among many as slow. Later it named one at 1.8, as the simulation had foretold.

Watching was dear too. A benchmark took 1.5 s there, and each save set off eight or nine, which took the late step from 534 ms to between 766 and 1,005. Each of seating's readings took 0.6 s, every 16 steps.
Beyond 128 ranks, both costs are now taken to grow with the root of the ranks, which rests on that one run. Each gets 1% of the time. More benchmarks come only once several slow steps have cost ten times as much as one,
or while the steps stay slow and a machine is suspect.

## Restarts that are made anyway

There the eight slowest machines stayed at 2 to 2.2 times the median for many minutes, and set the step. That restart replaced one, with 15 spares idle.
Any restart can replace them all for nothing, but only if no piece loses all its holders. Of 30 machines in 960, some two hold a piece together in six jobs of ten, and the job would have to start once more.

| Who chooses | Verdict |
| --- | --- |
| Each slow machine asks to leave | It cannot know who else is gone |
| The ranks, by the manifest, as for a planned restart | At a loss they are dead or stuck |
| **Rank 0 lists the slowest for its node, each with the other holders of its pieces. The vote's leader takes those whose partners all stay** | Chosen. It needs no message and no reduction |

The partners are those of the last save and of the next, which may have committed meanwhile. Only a leader that ran rank 0 has the list, which is the usual one.
The gain is not measured here.
