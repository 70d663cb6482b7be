# Version 0.7 on 128 machines

## The questions

One host has 32 hyperthreads and one kernel's network, so it cannot answer these.

1. With the sum of the states and the step's sum out of the way, what sets the step: the median machine, the slowest one, or the link?
2. Where do the seconds go before the first step, in a save, and between a destroyed machine and the next step?
3. Do whole blocks reach their links' speed, where each machine's tunnel shares its one core?

The targets are stated for 128 machines, and 0.6 was measured there, so that is the smallest cluster that answers them. Five machines tried the scripts first.
