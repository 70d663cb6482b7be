# A stop gave 75 while all the machines of a team were absent

It had no script. A model found it by reading the code.

**How it showed.** In the membership's simulation, two of six members died at once, and the rest gave 75 for teams of two.

**Cause.** Only live members test their stores. Each machine of a run has its manifest, so that hides a run only if all its machines are absent.

**Fix.** A view lists the members that fell away several at once, until they return. A stop gives 70 while they are as many as the smallest run with an archive has machines. That holds only once a team has left the file `teams` in a store: at first a shot of an earlier, smaller job counted too (`two_lost_machines_fail_a_sound_stop`, by the model "archives"). Members that are lost one at a time do not count, since each restart repairs the finished runs. To count every absent member would fail all stops of a large survey with a few dead machines.

**Test.** `Endings.AStopNeedsTheMembersOfATeamThatWasLostWhole`.

**Cost.** The lost members may be of different teams, or all may be archived, and the stop still gives 70 until they return or leave `--members`. The vote file has format 7, and the nodes' protocol is 13.
