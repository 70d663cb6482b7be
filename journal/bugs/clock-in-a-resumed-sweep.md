# Open: a sweep that is resumed can miss a private clock

Script: `clock_in_a_resumed_sweep`. A model read it in the code, and another reproduced it. It breaks the client's word that the step has no clock.

**How it shows.** A damped step fires a source in its calls 380 to 389. A whole sweep of 400 steps meets that, and refuses the solver. If the first start is stopped after 350 calls, the next one's sweep is short,
so the source fires in early real steps. The run ends with 0, and is off by 97%.

**Why it stays.** The clock begins at 0 in each start. A start that [goes on with a sweep](sweep-began-anew.md) is there to make fewer calls than the run has steps, so its real steps are calls that no start has tested. The source may fire in any one of them.
The energy does not show it, since a damped field may lose more between two readings than the source adds. So each such step would have to be taken twice from a parked copy, in every start, until the calls that were saved are made up. That is
the cost that the job could not bear, with real exchanges on top. Replays at a few steps, as for a solver that is not swept, hear only a source that is on at those.
