# A run that was made shorter was priced anew, or analysed at every restart

Found by a model that ran the main job on 136 machines. A resume with 1,300 steps in place of 3,000 took 174 test steps and 75 s. A later restart went back to an anchor from before that change, and took 176.

The stored prices serve a shorter run, but only if all findings on the steps are equal. One of those is the longest pause of the sources, which shrinks with the run if they fire early. No price depends on it.
If they fire late, the prices held, and the findings kept the old count of steps. Then no later restart was warm.

The findings now take the new pause and the new count, and keep their prices.

| Test steps, on a small sheet | Before | Now |
| --- | --- | --- |
| The resume with fewer steps, early source | 142 | 53 |
| Each later restart, late source | 50 | 4 |

The one analysis remains, since the store's sums and marks are of all the steps. Test: `Restart.AShorterRunKeepsItsPricesAndItsRestartsStayWarm`.
