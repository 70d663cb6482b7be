# A step with a bounded term in a few steps passed for linear

Script: `undeclared_friction_slips`, found by a model that tested the comparison of inputs. It is in 0.5 too.

**How it showed.** A `tanh` friction acted in ten steps, and was tripled at a stop. With no declared input and no fingerprint, the run resumed, and was 7.9% off.

**Cause.** Only the typical step climbs the ladder. The sweep's faint probe took the term for a source, and its loud one drowned it.

**Fix.** `find_bent_step` takes each step on a probe near the run's own size. Each one with new bits is also taken from rest and on a smaller probe. Real steps confirm a bend, since an iteration need not converge on copies.
The record keeps the first such step, so a term that the edit removes counts too. A resume past it needs declared inputs or a fingerprint, and the first start says so.

**Test.** `test_so_does_one_with_a_bounded_term_in_a_few_steps`.

**Cost.** One more local step for each step, and two more for each that has a source of its own. Only a swept solver with a store pays, and only if it has neither declaration nor fingerprint, or an input is in doubt.

**What is left.** No probe is a proof against a term that is under round-off at all four sizes, or that acts only between them.
