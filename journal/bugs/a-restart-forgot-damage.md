# A restart forgot that damage had been met

**Found** by a model tester: `restart_before_a_stop_leaves_damaged_frames` and `one_bad_copy_overruns_the_wall_time`.

**How it showed.** A start mended a damaged state, and was killed. The next gave 75 with frames still damaged, and two lost machines took them. With no kill, the stop read all frames, and overran its wall-time limit.

**Cause.** Only the start that had met a bad copy read the frames. It did so in its stop, which had kept no time for that.

**Fix.** A bad copy makes all frames unread, so the waves read them behind the steps, and the wall-time limit counts them. The roster has `has_met_damage` until a start has read them all.
A stop keeps at most a third of the limit for its own copies, and leaves the rest to the next job when the time is over.

**Cost.** After any bad copy, one reading of all frames in the background, and two more writes of the roster. A start that is killed between its repair and its roster still forgets.

**Test.** `Behind.AStopReadsAllFramesIfAStartBeforeItHasMetDamage`.
