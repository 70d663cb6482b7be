# Frames had fewer copies than the promises need

A model that tested 0.3 found it: `old_frames_keep_one_copy`, `raised_copies_leave_frames`, `two_machines_take_the_frames`,
`two_losses_block_the_results`. After `checkpoint_copies` was raised, one lost machine still took the old frames. Two lost machines took all
frames, and the run could never end.

**Cause.** A restart repaired frames to the count in the old manifest. And that count was the state's, which can fall back by a checkpoint,
where frames cannot.

**Fix.** Each set has a `Quota`: the copies that are wanted, and the least that count. Frames get that of kept arrays, from today's setting,
at each restart and before each manifest. A series that names its own number needs that many. `Cluster::replicate` had also accepted two
copies for three, whatever the reason. It now does so only if the number is the default, and fewer than three disks work.

**Test.** In `Copies`: `ARestartRaisesThoseOfOldFramesUnlessTheSeriesAskedForItsOwn`, `LosingAnyTwoMachinesLosesNoFrame`,
`ASeriesThatAsksForThreeIsNotSavedWithTwo`, and random schedules whose jobs change the copies.

**Cost.** A series takes half as much room again on three or more machines, and is sent twice for once. The first restart of an old store
copies its frames once more.

| How a restart knows whether a series asked for its copies | Verdict |
| --- | --- |
| It takes the larger count | A series that asks for one copy would get three at each restart |
| It waits until the program opens the series | One that is never opened would keep one copy |
| A stored count of 0 means the default | `sbx verify` needs the number |
| **A flag in format 4** | Chosen. An older series with fewer copies than its state counts as having asked |
