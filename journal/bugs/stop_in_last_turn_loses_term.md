# A finish in the last turn saved a lossy partner without that turn's term

A model that tested 0.4 under load found it. Script: `stop_in_last_turn_loses_term`.

**How it showed.** Three lossy runs took turns, with the image in the first. The second was finished as soon as it had its last step, and a stop came just then. The image had 20 of 21 terms, with exit code 0.

**Cause.** `finish` judges each partner that has its last step, and a verdict saves its run before it takes test steps. That save came before the turn's term. Two runs and a kill show it too.

**Fix.** `finish` leaves its partners' verdicts for later, if one of them got output in the turn before and none since its last step. That is what it does for a partner with steps left.

**Test.** `TurnEnds.AFinishBeforeTheLastTermLeavesThePartnersVerdictForLater`.

**Cost.** A few reductions in `finish`. If such a partner then fails its verdict, the other has finished, so the next start takes both back.

**Open.** A term that this start did not see in the turn before is not foreseen (`verdict_before_an_unforeseen_term`). An attempt left the verdict for later beside any `Bytes`, and the script then passed.
But a sound program whose lossy run protects constant settings then got its other run's image from `finish` with that verdict still pending. So it was undone.
`audit` still judges all partners, so call it after the turn's work.

From 0.5 on, see [how runs in turn end](../ends-of-runs-in-turn.md).
