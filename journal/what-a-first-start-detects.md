# What a first start detects

Written by a model, from the code and the tests, before the start was made cheaper. None of these mistakes may go unseen, in a first
shot or a later one. The tests are in `tests/run`.

| Check | The client's mistake | sbx then | Test |
| --- | --- | --- | --- |
| Replay (`StepChecks::begin`, `require_same_source`) | An array that is not protected, buffers swapped unannounced, a private clock | Refuses | `Checks.RefuseStateThatARestartWouldLose`, `RefuseAClockWithNoStoreToo` |
| Weights of the arrays (`weigh_arrays`) | An energy that is not 0 at rest, or negative; a solver that has moved on to other arrays | Is exact; refuses | `Checks.FindAnEnergyThatIsNotZeroAtRest`, which this list showed to be missing; `Search` has swapped arrays |
| Curvature near the start | A weak nonlinear term | Is exact | `Checks.FindEvenAWeakNonlinearity` |
| The ladder (`climb_ladder`) | A term that shows only at some sizes | Is exact | `Checks.FindABoundedTermThatIsNotLinear`; in one cell, `Survey` |
| Its residual | Round-off that a background makes large | Charges it | `Checks.MeasureRoundOffOnABackground` |
| The amplitudes | Lists that differ by rank or step; an amplitude that is the time or a coefficient | Refuses; sweeps | `Amplitudes.MustBeTheSameOnEveryRankAndAsManyInEveryStep`, `Sweep.CallsEachStepOnceUnlessTheSolverNeverSeesItsNumber` |
| The sweep | One odd step, a time step that varies, a pump in one cell, a source on a clock | Is exact; refuses the clock | `Sweep.FindsOneOddStepWhereverItIs`, `SeesAPumpInOneSoftCellButLetsLastDigitsBy`, `RefusesAClockWhereverItsSourceIs` |
| Exact items | A bound on an array that the step or a receiver reads | Keeps it lossless | `Checks.KeepCheckpointErrorsFromWhereTheEnergyDoesNotLook`, `Checkpoints.NeverRoundAnArrayThatOnlyTheReceiversRead` |
| Test steps' side effects | A step that changes `Bytes`, reads its own frames or steps another run | Is exact; refuses the last | `test_step_bytes.py`, `TestSteps.*` |
| The energy (`check_energy`) | A root, ranks left out, a report in other units | Is exact; converts the units | `Resume.StillNamesARootAsTheCause`, `Checks.FindAnEnergyThatLeavesRanksOut`, `ConvertTheUnitsOfEnergy` |
| The witness's bits and marks | An edit of one cell or of all, before a resume or between steps | Refuses, or goes back | `Witness.ShowsOneSoftCell`, `ShowsASlightChangeOfEveryCell`, `ShowsASmallEditThatLastsToTheEndOrToASave` |
| Its twin | None: it keeps a rebuild from being refused | Resumes | `Witness.LetsOtherLastDigitsBy`, `Survey` |
| Marks of the start and the receivers, and the readings | Another initial state, a moved receiver, another unit of energy | Refuses | `Witness.ShowsAMovedPulseOnABackground`, `ShowsAMovedReceiverWhateverItsUnit`, `Resume.KeepsTheBudgetInOneUnitOfEnergy` |
| Marks of the sources, deposits and patterns | A moved or edited source; an edit to an image | Refuses | `Resume.ComparesEachSourceInItsOwnUnits`, `Witness.ShowsAnEditToAnOutputInAnyOneStep` |
| The prices and their proof | Exchanges in any units or order; noise that a source multiplies | Charges it, or gives none | `Checks.PriceNoiseInTheBlocksThatGetIt`, `Pricing.*`, `Prices.GiveNoNoiseToWhatASourceMultiplies` |
| A test save | Weights in the wrong units | Converts them | `Checks.MeasureAWeightThatIsWrongForOneFieldOnly` |
| Following an error (`growth.cpp`) | An unstable step; round-off in a mode with no energy | Is exact | `Checks.FindErrorsThatGrow`, `Pricing.FollowsRoundOffIntoAModeWithNoEnergy`, `FindsRoundOffThatGrowsAtOneNode` |
| The listener | Samples that are not linear in the protected arrays | Is exact | `test_samples_that_are_not_linear_make_the_run_exact`, in `tests/accuracy` |

## The search of surveys

`Survey` is `survey_search_test.cpp`. A seed draws a solver and four shots, each taken by a new process. Between shots the source
moves, the receivers may, and one cell may get another stiffness (by 1e-5 to 99.9%), a gain, or a bounded push that is not linear.
Each shot must keep the promise on its state and traces, and must be exact just when the same shot is exact in a folder with no earlier
ones. Three in ten are then resumed by a step that rounds otherwise, which must not be refused.
