# An error that rose and faded again passed the verdict

Script: `faded_hides_growth`. A model that tested 0.3 found it.

**How it showed.** One lane of a damped flow amplified what it carried, until its outflow absorbed that. The state was 7.1 times the tolerance off at step 430.
The verdict was `faded`, in no steps, with exit code 0.

**Cause.** The test of growth stops once the total falls. `faded` and `coda` look only at the last state, which bounds an error that only rises.

**Fix.** After either, one kick is followed for the run's steps, unless errors balance with the reported losses. It fails if it rebounds and falls again by
more than the budget has room for. It pauses and saves as the twin does, in the same stored fields, and shots of one model share its result.
A full twin in its place rejected a sound CPML in the prototype, since an error there may rise for good.

**Test.** `Verdict.SeesErrorsThatRoseAndFadedWithTheField`.

**Cost.** As many lossy steps again as the run had, for an absorbing solver that reports no `net_input`. With it, a few steps. `Checks::extra_steps` already
counted a twin for such solvers.
