# A survey of short shots kept a slow machine

A model that tested 0.5 (stress) found it. Script: `survey_keeps_a_slow_machine`.

**How it showed.** A link was 20 times slower, with hours of shots left and a spare idle. It was never named.

**Cause.** Each run began to watch anew, and counted only its own steps as left.

**Fix.** A finished run on all ranks hands its clock and its suspects to the next. The job is taken to be half done, so no program has to declare its shots. The time between runs counts as a cost of the restart, which may repeat it. With 7 s shots the machine went after 58 s, but with 11 s shots it was only named in 80 s, so a survey's first benchmark now comes after 20 s and not 30.

**Test.** `Survey.OfShortShotsFindsASlowLinkAsOneLongRunWould`.

**Cost, and what is left.** A survey now takes the half-second benchmark too. Paces are not handed on, so a machine that slows down later is found at the next routine one. Teams hand nothing on.

With one copy, a slow machine was once seen to be replaced again and again. That no longer shows, since a start reads the stores of idle members: one run of 80 s had one restart.
