# Parts of the fault campaign, on a busy host

All had seed 7, on 32 cores with a load of 70 to 160. No answer was wrong.

| Route | Code | Scenarios | Failed |
| --- | --- | --- | --- |
| `fft` | 100fb67f | The first 454, and then it was stopped | One: [a start that slept in its first look](bugs/start-that-slept-in-its-first-look.md), now mended |
| `edges` | With the first fixes after that commit | The first 90, and then it was stopped | Three, since the checker could not yet read manifest 6 |
| `transposes` | With most of those fixes, but not the repairs of their regressions | 258 that touch them: surveys, runs in turn, stops, archives, replaced jobs and seating | Two, by [races of the campaign's own](bugs/two-races-in-the-campaign.md) |

## On the last code

The host's load was 40 to 160. The campaign shuffles its scenarios, so each part is a sample of all families. No answer was wrong.

| Route | Code | Passed, of 797 | Failed |
| --- | --- | --- | --- |
| `edges` | The last fixes, before the repairs of their regressions | 307, and then it was stopped | None by itself |
| `fft` | 0b6a4df9, which lacks only [one fix](bugs/torn_last_turn.md) | 90, and then it was stopped | None |
| `transposes` | 0b6a4df9 | 511, in three parts that were stopped | One: `run_of/acoustic/in_the_checks/restart/kill_one` passed its limit of 200 s at a load of 150. It took 154 ms a step, and had saved its last step. It passed in a later part, at a lower load, and is among those counted |

Stopping went wrong twice. A SIGINT reached three scenarios by `edges`, which ended with 130. And we removed the folder of the wrong part by `transposes`, so that its next scenarios failed for want of their files. Those are not counted as results.
Running more parts at once gained little, since waiting ranks spin.

## The other last checks

- **Fuzzers:** all 15 ran for ten minutes each at e1b2e440, and found nothing.
- **Thread sanitizer:** 29 of 73 tests passed, at e1b2e440 or with the last fixes, with no report. One of them, `checks_test_3`, timed out under load the second time. The rest did not run, and they include those of the checkpointer and the exchanges.
- **The earlier testers' scripts:** 320 of 338 passed under load, before the repairs and with no controls. Six are known issues, two need MPICH, and two are wrong scripts. Eight ran out of time or missed their moment.
- **The promise check,** by a model that wrote none of the code, at 0b6a4df9: 33 scenarios with 1,163 saves and 230 restores lost nothing and gave no wrong answer. It flagged two, a documented refusal and a 75 for a second pass that the checker did not expect.
  Its scenario on 64 nodes was stopped just after its last save, with 28 saves and 4 restores clean. At e1b2e440 three scenarios on 64 nodes had passed.

## With the rules of 0.5

`scripts/faults --seed 7 --jobs 7` ran at commit ff6a7ea6 for half an hour, on a host with a load of 60 to 110, and was then ended to make room.
By then 392 of the 797 scenarios had passed by `transposes`. Five more were under way, and got the signal that was meant for the campaign: their nodes ended with 130.
Those five passed at ff9037ce. The other 400 did not run, and nor did the other two routes.
