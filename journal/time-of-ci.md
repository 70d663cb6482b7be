# The time that CI takes

`.ci/run` had grown to 70 minutes on 32 cores. No check was dropped.

| Before | Now |
| --- | --- |
| MPICH's tests ran one at a time, since its ranks wait without yielding | They run side by side on half of the cores |
| Every test was given four cores, so a long simulation on one core held four | Each test states its cores, and CTest packs them |
| The sanitizers' tests ran as three sets, each with its own tail | One set. The sample and the leak setting are properties of the tests |
| Long tests started in the order of their folders | They start first |
| The linters ran alone | They run beside the sanitizers' build |

Each stage now prints its seconds. Running whole stages side by side was not tried: their tests have deadlines.
