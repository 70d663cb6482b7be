# A change of unit makes a sound run start over

Script: `late_unit_starts_over`, found by a model that tested the fixes of the test steps (probes).

**How it showed.** From step 150 of 200, a step sends its field in a unit four times as large. The run starts over exactly. Its answer is right.

**Open.** The cause is unknown, and no fix has been tried.
