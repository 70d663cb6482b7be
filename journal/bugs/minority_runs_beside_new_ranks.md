# Ranks on a minority that was cut off ran beside new ones

A model read this in the code of 0.4. It was shown in the simulated cluster only.

**How it showed.** Two of five members had the ranks, and were cut off from the other three together. Those started new ranks, and the old ones went on.

**Cause.** An active member misses only other active ones. That is enough only while the idle ones are no majority.

**Fix.** Where they are, each member enters itself in the current *lap*, which gossip spreads, and a lap that has a majority is followed by the next.
Ranks end if no lap has passed for three timeouts. The others wait five for the last holders.

**What failed.** An earlier try counted the peers that a node hears itself. It restarted a node that reaches the majority only through another without end.
The first version of laps ended a stop that took long, since idle members leave at a stop (`stop_cut_short_by_idle_majority`, which a model that tested it wrote).
Ranks that are stopping now need no laps.

**Test.** `Detection.RanksOnAMinorityThatIsCutOffEndBeforeNewOnesStart`, the next for that node, and
`Endings.AStopIsNotCutShortByTheIdleMajoritysLeaving`.

**Cost.** A job with ranks on a minority no longer outlives the death of most members. Nothing tells that from a cut. Nodes speak protocol 6.

**What is left.** With `--wait` under about seven timeouts, the majority waits less than that, and the two overlap for some seconds.
