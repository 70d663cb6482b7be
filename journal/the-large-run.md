# The large run

## The questions

1. Does the main job, on 4,096 ranks, take 2,000 steps to the right answer while machines are destroyed all through it, one during a save and one during a restart, and others are paused, cut off and slowed?
2. Does its history keep promises 1 to 4, with the records of every machine that is left?
3. What have [the changes](where-the-time-goes.md#what-we-chose-from-it) since the first run at this size gained in each phase, and what stands in the way now?

No smaller cluster has the job's own count of ranks and machines. We ask for 1,000 machines again, and take the most that are offered.
The commit is the one that passed [the rehearsals](rehearsals-of-0-7.md), with figures added to one message.
