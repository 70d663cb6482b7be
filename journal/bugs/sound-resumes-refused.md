# Sound programs were taken for edited ones

A model that tested 0.3 found all of these. Each refused a store with 64, or threw a pass away with 75.

## A change of route

Scripts: `turning_exact_taken_for_edit`, `edges_blames_an_edit`, `edges_second_pass_refused`.

**Cause.** The look for an edit replaced exchanges by local copies. `Derivatives` changes its route when the run turns exact, and on
local copies the two routes give unrelated answers.

**Fix.** The look is [the experiment](../one-experiment.md), and the sources are fired with real exchanges too.
Test: `Witness.TakesNoChangeOfRouteForAnEdit`.

## An array that only some steps change

Script: `slow_array_never_resumes`.

**Cause.** Step 37 left the array alone, so it was taken for a model. Test states were then filled from its restored values, and no
longer gave the first start's answers. No fingerprint helped, so the work was lost.

**Fix.** `Trial::load_rest` takes such arrays from the initial state. And the sweep now sees a step that changes one: the run is then exact,
since the checks never followed an error through that array. The prototype had only the first half.
Test: `Witness.TakesAnArrayThatOnlySomeStepsChangeForNoModel`.

## A later shot

Script: `later_shot_refused`.

**Cause.** Any amplitude but 0 was a source's onset. A Ricker wavelet's tail of 1e-100 put a new shot among the steps already taken.

**Fix.** The onset is the first step over 0.618e-7 of the source's scale. A store of 0.3 has no scales, and keeps the old rule until it has been
resumed once. Test: `Witness.LetsALaterShotByWhoseTailIsInThePast`.

## A short trial

Script: `short_trial_is_another_problem`.

**Cause.** The sweep sorts steps by what they make of a faint probe. Steps whose source is fainter still fall in one kind, for which the last
of them stands. So what the store recorded of step 0 depended on the number of steps.

**Fix.** Sources that the probe drowns may differ by as much as it drowns. Test: `Witness.LetsMoreStepsByWhileTheSourceIsTooFaintToHear`.

## Cost

An array that only some steps change makes the run exact. The rest is in the design.
