# The length of a box was taken for an edited input

Script: `box_length_refused_under_fingerprint`, found by a model that tested the comparison of inputs. That comparison brought it in.

**How it showed.** A linear solver with a fingerprint declared `20.0 * extent`. On 3 ranks in place of 2 it was refused.

**Cause.** On equal boxes every rank has the same number, as it has a friction. Another value of such a number was a certain edit.

**Fix.** The record keeps the boxes' extents. A short list is *scaled* if each of its numbers is as it was, or has changed by the ratio of their lengths, areas or volumes.
An edit can have that ratio too, so this alone settles nothing. The run goes on if it also has a fingerprint, and the probes prove the same problem. A launcher's restart goes on with any solver.

| Option | Why not |
| --- | --- |
| On other boxes, a fingerprint vouches for any shared number | A stale fingerprint would let every edited friction by |
| A fingerprint vouches for any scaled one | So it would a friction that is halved as the ranks are doubled |

**Test.** `check_box_sizes` and `check_restarts` in `tests/run/stored_inputs_checks.py`.

**What is left.** By hand, a solver that is not linear, or that sums, still needs `SBX_ACCEPT_CHANGED_INPUTS=1` for such a number.
