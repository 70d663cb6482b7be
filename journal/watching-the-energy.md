# Watching the energy

## The problem

One bit of `u` was flipped in a running `sbx-wave`. The job ended with 0, the verdict `balanced`, and an error of 129 times the tolerance, though its own `energy.csv` showed a jump.
The verdict asks whether the *step* balances, and a flip is no part of the step. A flip that came between two steps was seen by the checksum, but the job ended with 64 and blamed `after_step`.

A flip `d` in a field `u` moves the energy by `E(d) + 2 <u, d>`. The promise is lost at `E(d) = tolerance^2` times the peak. The run's own noise `e` moves it by `2 <u, e>`, which is what
[the first guard](guard.md) had to live with too.

## The limit

The figures are for `sbx-wave` on 48 x 32 x 32 nodes, in float32 at a tolerance of 1e-3, and as shares of the energy. An error at the tolerance has 1e-6.

| The noise may do | Limit over 32 steps | Result |
| --- | --- | --- |
| All that it could: `2 sqrt(E e)` | 2.4e-4, worked out for 1,500 steps | Not built. It lets errors of 15 tolerances through, and gets no better on a larger grid |
| Six deviations for noise in `m` modes, `2 sqrt(E e / m)` each, with `m` from the checks | 1.2e-5 by FFT | Sound runs reached 36 deviations. A report that the step works out has that step's noise in it, most of all by `edges` |
| Seven or more times the rms of the earlier readings | 1.2e-5 by FFT | The first sound run by `transposes` went back, at 1.65 times the limit, in step 152. The scatter is not steady while the source fires |
| **The sum of those two, and never more than four times the first** | 2.4e-5 by FFT | Chosen. In 17,000 readings of the hard cases of `tests/accuracy`, the highest was 0.85 of its limit |

Stretches of under 32 steps get the second term of 32. Before that, a sound run came to 0.84 while its source fired, and the flips that were caught are the same.

## Who made the jump

The plan was to test before the first lossy step whether the solver balances, and to leave the rest to a repeat. That is unsound in two ways. A closed box with no `net_input` passes that test, and jumps with each source.
And a `net_input` may be right on a probe and leave the sources' work out. Either run would go back, and under `mpirun` that ends the job.

| Option | Verdict |
| --- | --- |
| Watch only where no source fires | A Ricker wavelet is not 0 for some nine periods, and a `step(n)` is not swept again after a restart |
| Bound each step's source from its amplitudes | The same for a `step(n)`, and it needs each source's unit |
| **On a jump, take its steps again on test states** | Chosen. It costs nothing until there is a jump |

From rest, the steps give the sources' energy `f`, and so bound their work by `2 sqrt(E f) + f`. From the present state they show losses and growth that are not reported. The test before the first step is needless then, and is not made:
the checks already say whether the energy is conserved or has a net input. It also lets sbx watch an exact run with a store, which has had no checks on noise.

In 700 seeds of the three searches, 271 jumps were replayed, and no run went back. That was before the first two and the last of the changes below, which only excuse more.

## Wrong guesses

- **Eight excused jumps would mean a solver that never balances,** and ended the watch. A wavelet's onset multiplies the energy by up to 1e10 from one reading to the next, and used them all up in the first 20 steps.
  Now no reading is judged while the solver itself doubles the energy, and the replays have a budget of steps that grows with the run.
- **A replay would excuse underflow.** A source that starts nine periods early made a sound run go back at an energy of 1e-70. Two steps later the field had left that range. States whose squares may underflow are now excused.
- **Test steps leave the net input alone.** A solver may add theirs to its sum, at 2^24 times the field. So sbx takes a report after test steps and drops it, and reads the energy just before those that it can foresee.
- **A jump that an exact replay does not show is damage.** Under the preload library, a source's pattern got noise that was priced for the field, and the energy rose 50 times. The run went back, met the same again, and only then
  started over exactly. So the looks at real steps now come before a run goes back.

## False alarms that other run files found

A tester's random run files for `sbx-wave` had about 3% of sound runs end with 70. All had a step far under its limit. A leapfrog step works out its energy from `<u, L u>`, with that step's noise in `L u`,
and `u` is then far larger than its change in a step. So the cap of eight times `sqrt(E e)` is no bound on a *reading*: one was off by 23 times that. Nor is the error steady. In another run it went from 1,411 to 40,882 between two readings.

| Option | Verdict |
| --- | --- |
| Raise the cap, or work out the worst case for a report | Not built. Every run would miss more flips, and the earlier readings would still not foresee such a rise |
| Take the steps with a reading exactly | Not built. It costs bytes in every run |
| **On a jump, read the present state by an exact test step** | Chosen. A misreading is not in the state, and damage is. It needs the net input up to the present, so it may wait one step for a reading |

The exact energy is held to the last four readings, since the one before the jump may be the one that was off. All five of the tester's run files now end with 0.

It costs a little. Of the 400 seeded flips of `flips_test`, 178 are caught where 183 were, and 100 are missed outside the tolerance where 97 were. That is with the three changes below, which were not measured apart.
The table for `sbx-wave` further down is from before these changes.

Three more were found in the same way.

- A thin absorber that `net_input` left out swallowed a pulse between two readings, so the replay from the present state had nothing to lose. The steps are now also taken from a random state of the same energy.
- That run failed once for each of its six pulses, since each restart passed the jump in its first five readings and saw no repeat. Those readings are now compared with the known jumps, though they are not judged.
- A flip in a *test* state at a save marked the step as edited, and no later resume was let in. A difference now counts only if it shows twice.

## Going back

Nothing more may be saved, so the record cannot tell the next start. A note in the output folder does, and under sbx's launchers one on each machine. The next save has it.

- A repeat must be within a factor of two of the first jump, or the fourth in those steps. With the steps alone, a second flip there would have ended the watch and become the result.
- A reading before each save is not enough. A flip may come while the checkpoint is coded, so the checksum is compared again after that. It may come after a step has worked out its report, so a restart holds its first reading to the saved energy.
  And a partner's save may come with no reading. In each case that the checkpoint may have the damage, the run takes a second pass.
- A run with no checkpoints takes a second pass too, at most three times. A flip to 1e38 has entered its ledger by then, which makes that pass far more exact than it need be.
- A sudden source on a hidden clock looks like a flip, and a restart would lose it. The old refusal therefore comes first under other launchers. Under sbx's own it does not, since every large flip in a silent box would end the job. A run that saves nothing is refused there too: its second pass is in the same process, whose clock has run on.
- A change between two steps goes back at most three times in a run. A body that edits the state by a counter of its own would otherwise be undone at each restart, and never refused.

## What is caught

`sbx-wave` on two ranks, for 1,500 steps with a save every 200. A hook in a scratch build flipped one of bits 14 to 31, of a random value of either level, as a random step began. Each row has the same 60 seeds.

| Nodes | Box | `laplacian` | Caught | Missed, within the tolerance | Missed, outside it | The worst, in tolerances |
| --- | --- | --- | --- | --- | --- | --- |
| 48 x 32 x 32 | Closed | `fft` | 29 | 12 | 19 | 10.9 |
| | | `transposes` | 24 | 16 | 20 | 10.9 |
| | | `edges` | 29 | 16 | 15 | 10.9 |
| | Sponge | `fft` | 37 | 23 | 0 | 0.23 |
| 96 x 64 x 64 | Closed | `fft` | 18 | 23 | 19 | 5.7 |

The error is that of the last state against the peak, which a sponge has had time to absorb. The manual has the figures of `flips_test`.
By FFT on the small grid, the readings scatter by 1.4e-6, which is more than an error at the tolerance has. So no limit on the energy could catch all that matter there.
The worst, 10.9, is the same flip on each route, and has five times the limit in `E(d)`, which its other term must have cancelled.

A weak source that `net_input` leaves out raises the limit by eight times its work, for as long as it fires. With one that had 2% of the energy, a tester's flip left a result 558 tolerances off, and was missed.
That is not mended, since such work is not known in advance. The manual says so, and asks for `net_input`.

A save that only `save_next` asks for comes after its step, too late for a report, and its test steps lose the net input. A test that lost three quarters of its energy in step 203, after such a save of step 200, went unseen.
A test step now takes the reading before such a save, as at an early end, and the next real step takes another. So only that one step is left out.

## Not tried

A leapfrog step leaves both levels alone until its exchanges have ended, which on a slow link is most of the time. Comparing the checksum once more at that point would catch every bit in that time.
It costs one more pass over the state in each step, and sbx would have to learn which arrays a solver leaves alone. The watch was to cost the step nothing.

## A source's work excused a flip three times over

The flip that ended 558 tolerances off had raised an energy of 1.58 by 0.63. The weak source had moved it by at most 0.12 between two readings, and by Cauchy and Schwarz could have moved it by 0.35 in those steps.
So the energy did show that flip. Three margins hid it, and each was enough.

| Margin | Now |
| --- | --- |
| The limit had eight times the solver's own last imbalances | Twice past 5% of the energy, once three of the last four readings had one. More needs a replay |
| The replay from rest allowed twice the bound on the source's work | The bound itself, unless a report may have counted losses of it |
| The replay from the present state allowed 16 times its imbalance, which was that same work again | 16 times what is over the bound |

Without the first two, the flip was still missed, and so it was without the last two. Without all three it is caught, and the run ends within its tolerance.

**What no reading of the energy can see.** A flip that moves the energy by less than the bound gives the readings of a sound run whose field is in another phase at the source.
Telling them apart needs the source's real work, which is the energy after a step less that after the same step with no source: a second step for each real one, or `net_input`.
The known script now raises the value by a quarter, which is such a flip, and ends 140 tolerances off.

That was a proof about the energy alone, and its claim of a second step for each real one was wrong. [One step of the states' sum](sum-of-steps.md) sees the flip.

## In full, as the manual had it at 3ea2fa0d

The manual now keeps only what a user needs. These are the finer rules and the figures that it left behind.

### Damaged memory

A bit of the state may flip in a machine with no error correction, or with a fault. sbx has three watches for that. None needs a setting.

| Watch | It sees | sbx then |
| --- | --- | --- |
| The energy | A flip at any time that moves the energy by more than the noise does | Saves nothing more, and ends with 70. Its launcher restarts the job from the last checkpoint. Under another launcher, give the command again. A run that saves no checkpoints takes a second pass |
| The sum of the steps | A flip of over two tolerances or so, while a source fires | The same |
| The checksums | Any flip during a body, or in a declared input, under sbx's launcher. Steps with no body have only the energy's watch on their state | Restarts the job, and names the machine. A change at the same step again, or a fourth in the run, is the program's and is [refused](../docs/loops.md). Under another launcher the first is, and the same command resumes |
| | Any flip of the state while a checkpoint is taken | Ends with 70, names the machine, and never resumes from that checkpoint. A test step at a save that differs is taken again, and counts as an edit only if it differs twice |

### Which runs have their energy watched

sbx must call the steps, and a loop with a body must have declared its inputs. The run is also one of these:

- It is lossy, and its energy is conserved or comes with `net_input`. It has no periodic filter, and is not a `validated` `step(n)`.
- It is exact, has a store, is given as `advance`, and reports `net_input`.

`sbx-wave` is watched on every route and with every boundary. A sponge or a PML with no `net_input` is not.

The energy is read at least every 32 steps, or every 256 if it takes exchanges of its own. It is also read before each save and after the last step. A reading that differs
from the one before, less the net input, by more than the sum of these is a *jump*:

- A fifth of `tolerance^2` times the peak.
- What the booked noise and round-off can do. sbx takes that from the number of modes that get noise, and from the scatter of the last 32 readings.
- Eight times any imbalance of the solver's own in the last four readings, such as the work of a source that `net_input` leaves out. If three of them had one, it counts only twice past 5% of the energy.

A report that a lossy step works out has that step's noise in it, and much of it if the step is far under its limit. So sbx first reads the energy once more, by an exact test step.
If that is within the limit of what any of the four readings before the jump foresaw, the state is sound, and later readings may be off by twice as much.

Otherwise it takes the jump's steps again on test states: from rest, from the present state and from a random one. If the solver is out of balance there too, as when a source sets in, the run goes on.
Otherwise it goes back, and says `the energy jumped between steps`. If a jump of about that size comes again in the same steps, it is the solver's doing: the watch ends,
and `balanced` may not judge that run. So a sound run that is taken for a damaged one usually loses one interval between checkpoints. The event `energy_jumped` has the steps.

Under a launcher other than sbx's, a large rise in steps whose sources are all exactly 0 ends the run with 64, since a source on a hidden clock looks the same. If your step has none, the same command goes back.

If the last checkpoint may hold the damage, the restart takes a second pass instead.

The energy is not watched in the first five readings of a start, except for such a repeat, nor while a source that is not reported is building the field up. With a `report`, neither are the steps since the last reading if
`end_here` ends the run, nor those between the two readings around a save that only `save_next` has asked for.

### While a source fires

A source's work hides a flip from the energy, unless `net_input` reports it. So if a lossy `advance` conserves its energy and has no `net_input`,
sbx sums the states while any source fires. One exact step of their mean then checks all those steps, before each save and at the end.
If that fails, up to 512 of them are taken again exactly, and the run goes on if it is within its tolerance of those.
The sum takes the memory of one state, and a pass over it in each step. Report `net_input` to spare both.

### Which flips are caught

The energy shows a flip only if that stands out of the noise. **Flips that leave the result up to some ten times over its tolerance can be missed, and the run then ends with 0.**
Rarely a larger one is, if it happens to keep the energy, as a change of sign in a velocity does. **While a source fires that neither `net_input` nor that sum covers, a flip of hundreds of tolerances can be missed,** if it moves the energy by no more than that source could have.
So report `net_input` in a closed box too. The watch is no substitute for memory with error correction.

In these runs one bit of a random value flipped at a random step, in float32 at a tolerance of 1e-3. They are waves on 96 x 96 nodes and two ranks, 200 runs closed and 200 damped with `net_input`
(`SBX_SEARCH="0 200" ctest -V -R flips_test`). Every caught flip ended within the tolerance.

| Bits | Flips | Caught | Missed, and within the tolerance | Missed, and outside it | The worst, in tolerances |
| --- | --- | --- | --- | --- | --- |
| 14 to 17 | 84 | 0 | 78 | 6 | 2.7 |
| 18 to 22, the top of the mantissa | 90 | 15 | 30 | 45 | 5.2 |
| 23 to 29, the exponent | 176 | 123 | 14 | 39 | 8.6 |
| 30, its top | 18 | 18 | 0 | 0 | |
| 31, the sign | 32 | 22 | 0 | 10 | 18 |

`sbx-wave` does about as well. Of 60 such flips in each closed box, 15 to 20 were missed and left the result outside the tolerance, by 11 times at worst on 49,000 nodes and 6 times on 393,000.
With a sponge, none did. The journal has those runs.
