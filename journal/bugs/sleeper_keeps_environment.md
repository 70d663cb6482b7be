# A node that missed its job's end joined the next with its old environment

A model that tested 0.3 found it. Script: `sleeper_keeps_environment`.

**How it showed.** A node was cut off while the job was stopped and given again with another gain in its environment. It later got
a rank, and the ranks ended at 200, 200, 200 and 100 with exit code 0.

**Cause.** A node took an ending only if no later view had begun.

**Fix.** A node takes the ending of the job that it has seen run, whatever came after. If that is a finish which it cannot
confirm, it takes no further part, and leaves with 70.

**Test.** `Endings.ANodeThatWasCutOffThroughItsJobsEndLeavesEvenIfTheCommandIsTheSame`.

If all other nodes are killed, no ending is voted. [Another rule](lingering_node_keeps_environment.md) covers that.
