# Fields with a bound of their own were rounded though a step read them, and again at each restart

A model that tested 0.3 found all three.

| Script | What happened | Cause |
| --- | --- | --- |
| `own_bound_in_own_loop` | Code 0, 19.6 times over the tolerance | What `calibrate` had found was applied only for `solve` |
| `own_bound_read_in_turns` | Code 0, 295 times over | Only the typical step was asked whether it reads the field |
| None | An image was 18 times its absolute bound off after 59 restarts | Each checkpoint took the whole bound |

Both scripts passed before this fix, but only because a run's last checkpoint had become lossless. The tests resume from one in the middle.

**Fix.** The default is turned round: such a field is lossless until the checks have shown that nothing reads it. So it is lossless in a loop on `end_step` that never calls
`calibrate`, and for a `step(n)` that is not swept.

`is_read` takes every step from rest with noise of 2^200 in that field alone (2^60 in float), and asks whether one bit of another array or of an exchange differs. The sweep alone was
not enough: it gives all arrays the same size and compares to round-off, so it misses a field in other units that is read with a factor of 1e-20. An `advance` needs one step.

The `n`th start takes `1 / (n (n + 1))` of the bound, and those shares sum to under 1. The count of starts is in the roster, so no format changes. The option of
rounding once with the whole bound and never again lost, since one restart would end all compression.

**Tests.** `OwnBound.*` in `tests/run/protection_test.cpp`. `Fields.ThatWereRoundedServeNoTighterBound` counted on rounding in an unchecked loop, and now calls `calibrate`.

**Cost.** By the shares, a first start stores one more bit for each value of such a field, and a 60th twelve more. A `step(n)` with such a field takes one more local test step for
each of its steps, and two where a source fires.
