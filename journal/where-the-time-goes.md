# Where the time goes at full size

## The questions

No version has run on more than 480 machines or 1,920 ranks, and the costs that grow with the job cannot be seen on fewer.

1. Does the main job start and end on 4,096 ranks, through a destroyed machine?
2. How far is it from the hardware's limit, and in which phases?
3. In each phase, are the machines busy, or waiting for a few slow ones, or for round trips?

We ask for 1,000 machines, which is the job's own size, and take the most that are offered.
