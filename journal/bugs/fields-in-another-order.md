# Fields that changed places got each other's noise

Script: `fields_in_another_order_get_wrong_noise`. Found by a model that tested 0.5 (clients).

**How it showed.** A `step(n)` sent two fields with units 30 apart through one plan, and took them in the other order in some steps. It ended with exit code 0, at 14 tolerances.

**Cause.** Noise is priced by a use's place in the step. The sweep took all steps with the typical answer for typical, and only a new order of plans was priced again.

**Fix.** For each such step whose bits differ, the sweep compares what each use sends of a probe, less what it sends from rest. A step that sends anything else is priced too, and each use gets its highest price.
Noise is then not shaped, since it could be cancelled in the wrong field. Digests would not do for the comparison: they also differ by a source that is sent, or by a coefficient's last digit.

**Cost.** Two steps with no exchanges for each step that is compared. With over 32 kinds of step, and over one for each 100 steps, the run is exact.

**Test.** `Pricing.CoversStepsThatSendOtherDataByTheSameUses`.
