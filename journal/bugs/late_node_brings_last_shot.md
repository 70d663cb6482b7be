# A node that came back late brought the last shot's arguments into the next job

A model read this in the code of 0.4, and another showed it with three nodes.

**How it showed.** A node was killed, and the others finished the shot. It was started again with that shot's command, while the others began the next.
The program had no fingerprint. One rank got the old shot's arguments, and the checks ended the sound job with 64. Two tries gave no wrong answer.

**Cause.** Commands may differ between members, so a node refuses only one that has changed. It forgot them when it exited.

**Fix.** `node.votes` keeps the last job's command, if all had the same. Two nodes ignore each other if only one of them still has it.

**What lost.** Demanding one command for good would end jobs that give each machine its own `--out`.

**Test.** `Endings.ANodeThatIsStartedAgainWithTheLastCommandStaysOutOfTheNextJob`.

The simulated nodes' commands now count from 1, since 0 means none.

**Cost.** Where all had one command, it can no longer be changed on some machines alone.

**What is left.** A node that has missed two jobs whole, or one among commands that differ anyway, is admitted. A fingerprint refuses its ranks.
