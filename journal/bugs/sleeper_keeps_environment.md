# A node that missed its job's end joined the next with its old environment

A model that tested 0.3 found it. Script: `sleeper_keeps_environment`.

**How it showed.** A node was cut off while the job was stopped and given again with another gain in its environment. It later got
a rank, and the ranks ended at 200, 200, 200 and 100 with exit code 0.

**Cause.** A node took an ending only if no later view had begun.

**Fix.** A node takes the ending of the job that it has seen run, whatever came after. If that is a finish which it cannot
confirm, it takes no further part, and leaves with 70.

**Test.** `Endings.ANodeThatWasCutOffThroughItsJobsEndLeavesEvenIfTheCommandIsTheSame`.

**What is left.** If all other nodes are killed, no ending is voted, and a node that lingers still joins the next job. It cannot
tell that from a power cut, after which it is needed. A digest of the environment would not do, since that differs whenever a node
is started again.
