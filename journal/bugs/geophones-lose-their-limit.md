# Another receiver's unit took the geophones' limit away

**`geophones_lose_their_limit`.** Found by a model that tested 0.5 (checks). A hydrophone read a pressure that the step works out. All 16 geophones ended over their limit, the worst 7.5 times, with exit code 0.

A receiver's unit came from its array's mean weight in the energy. An array with no energy got the heaviest array's size, and a layer of air decides the mean weight of a pressure.
So the hydrophone looked far too loud, and lifted every other trace's floor.

Units now also come from [test waves that the solver runs](../units-of-traces.md#units-from-test-waves). The script takes a second pass, and its worst geophone is at 0.12 of its limit.
With a hydrophone of the potential, or of the pressure's sum over time, it is at 0.10.

Tests: `TraceUnits.OfAnotherReceiversArrayTakeNoLimitAway` and `TraceUnits.DoNotComeFromALayerFarAway`, which 0.5 fails at 3.5 and 1.2 times the limit.
A model that tested this fix (results) got the same 7.5 times in two more ways. `receivers_of_one_output_array`: one output array passed for one unit, so no wave was run.
`source_monitor_takes_geophones_limit`: a receiver read the source's force, which no wave has. What a source's step makes of a state at rest now counts in each unit. Test: `TraceUnits.DifferWithinOneArrayOfOutputAndMayBeThoseOfASource`.

Cost: 120 test steps in the audit of a run with mixed receivers.
