# The large run of 0.8

## The questions

1. Does the main job end, on 4,096 ranks with 50,000 steps declared, 10,000 receivers and snapshots, while a machine is destroyed every 210 s? The losses go on through its audit, its verdict and the writing of its results.
2. Are its traces, its energy and its snapshots right, and does its history keep promises 1 to 4?
3. Does a loss cost 35 s, and is 55% of the time in steps that count? Where does the rest go?

No smaller cluster has the job's own count of ranks, or the 8 or 9 ranks a core at which 0.7's table was taken. Eight machines try the scripts first.
