# Parts of the fault campaign, on a busy host

All had seed 7, on 32 cores with a load of 70 to 160. No answer was wrong.

| Route | Code | Scenarios | Failed |
| --- | --- | --- | --- |
| `fft` | 100fb67f | The first 454, and then it was stopped | One: [a start that slept in its first look](bugs/start-that-slept-in-its-first-look.md), now mended |
| `edges` | With the first fixes after that commit | The first 90, and then it was stopped | Three, since the checker could not yet read manifest 6 |
| `transposes` | With most of those fixes, but not the repairs of their regressions | 258 that touch them: surveys, runs in turn, stops, archives, replaced jobs and seating | Two, by [races of the campaign's own](bugs/two-races-in-the-campaign.md) |
