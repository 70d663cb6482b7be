# An implicit step never converged in the checks

Found by a model that tested the clients of 0.6. Script: `implicit_step_never_converges`.

**How it showed.** A step iterated until its true residual was 1e-8 of its right side. In the checks it gave up after 1,000 turns, or hung.

**Cause.** A rough step rounded every exchange to 1% or 4%, however many there were. And noise is priced on a state at rest, where the right side may be 0, so the iteration went on until underflow.

**Fix.** A rough step's exchanges are exact once it has made as many as the longest exact step, or three times that if an operator has two routes. If the step makes fewer exchanges at rest than on a probe, each use's noise is first tried on a faint probe, and priced from rest only if it lasts.

**A regression.** At first the probe gave the price, in any solver with one longer step. A transposed medium then got noise, and the ratio fell from 2.59 to 1.62. A model that tested the fix found that (`transposed_medium_is_priced`), and a sound run that started over exactly for it (`transposed_medium_starts_over`). See `test_a_longer_step_gives_a_transposed_medium_no_noise`.

Only the exchanges that a step makes at rest are priced, and those whose noise the iteration removes get none. So such a solver compresses its right side, and not its turns.

**Test.** `test_an_iteration_on_the_true_residual_ends_in_rough_steps`.

**Cost.** In some test steps the iteration still takes several times its usual turns. A solver whose limit is tighter than that gives up there.
