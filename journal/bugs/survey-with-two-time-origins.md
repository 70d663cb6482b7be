# An upgraded survey had two origins of time

Script: `upgraded_survey_has_two_time_origins`, found by a model that tested the operator's tools (field).

**How it showed.** Gathers that 0.5 had finished kept a SEG-Y delay of 0, and later ones had `dt_s`. Read alike, the old ones were a step early, and 13% off.

**Cause.** The fix of [the first sample's time](../segy-first-sample.md) did not reach the shots that a survey skips.

**Fix.** As a survey adopts a shot of 0.5, it publishes a copy of traces.sgy with the delay set. A folder that the user has protected is left alone, and named in the log. At first it ended the survey: `protected_shot_of_0_5_ends_the_survey`, by a model that tested the fix (folders).

**Test.** `Folder.AGatherOf05GetsTheDelayOfANewOne`. That a survey calls it is shown only by the script, which needs an install of 0.5.
