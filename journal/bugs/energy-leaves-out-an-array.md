# The sum of the squares of the pressure passed for an energy

Script: `energy_is_pressure_squared`. A model that tested 0.3 found it.

**How it showed.** A wave solver gave `sum(u^2)` as its energy. The run ended 3.3 times over the tolerance in the wave's true energy, with exit code 0.

**Cause.** Any sum of squares was accepted, and this one counts the short waves of the noise far too little.

**Fix.** If the energy leaves arrays out, one step's noise is let run for a few steps. All arrays with energy are then zeroed, and one more step shows
what the others held. Over a quarter makes the run exact. The prototype measured 0.84 here, and under 0.01 in a CPML.

A model that tested the fix showed that it made explicit Newmark exact from 77% of its stable step (`newmark_runs_exactly`). Its acceleration has no energy, but follows from the
displacement, so the zeroed state is one that no run reaches. One step makes it a real one again. So the run is exact only if the energy then also rises, by 2% within eight exact steps, as no whole
energy does. `Checks.AllowAnAccelerationThatFollowsFromTheDisplacement` tests that.

**What stays the client's word.** sbx is never told the true energy. An energy that has all arrays but wrong weights is a norm like any other, and the
promise holds in it. No test can tell that the client meant another.

**Test.** `Checks.RefuseLossToAnEnergyThatLeavesOutMostOfAnError`.

**Cost.** Four or five rough steps, for a solver with such arrays.
