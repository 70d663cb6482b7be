# Small units excused a flip

**Found by.** A model tester: `flip_in_small_units_is_excused`. At round-off it came with [the fix for a wavelet's onset](underflow-passed-for-damage.md), in no release. The replay of an exact run had the same fault, for floats under 1e-16.

**How it showed.** One bit flipped in a tracer of about 1e-30. The job gave 0, with a state that was 23% off.

**Cause.** Any finite jump was put down to underflow while all values were small, at any step. At round-off, doubles were held to the least float.

**Fix.** Small values excuse a jump only in an onset: the energy outruns the 16th power of the time, counted from step 128 at least, or did so in the last eighth of the steps. The jump's own rise does not count. Each array is held to its own type.

| Option | Outcome, on random run files of `sbx-wave` |
| --- | --- |
| A lower limit on the values | Sound jumps came at up to 2^25 times the least float, with cells of 200 m. The tester's tracer is at 2^26 |
| The jump must be under the net input | Slow wavelets had jumps of up to 73 times that |
| The jump's own steps must be steep | In slow wavelets some were a quarter as steep, between steep ones |
| The time counts from step 0 | 1 of 90 went back, whose wavelet began in underflow |

**What is left.** In such units, a flip is still excused in the first steps after a source begins in a field at rest.

**Tests.** `InSmallUnits.AFlipIsNoUnderflow` and `JumpTest.OnlyARiseAsSteepAsAWaveletsIsAnOnset`.
