# A firewall that rejected new connections ended the job

It was a known issue of 0.5. Script: `firewall_rejects_the_ranks`.

**How it showed.** Five starts stalled on the same machines, beside an idle spare.

**Cause.** A rejected connection leaves nothing in `/proc/net/tcp`.

**Fix.** Open MPI names the address in a warning. The shepherd passes it on, and at a stall it counts as [a stuck connection](firewall_on_one_machine.md) does. Probing some other port would blame sound sites that open only a range to MPI.

**Test.** `LastWords.NameTheEndsThatOpenMpiCouldNotConnectTo`.

**Cost, and what is left.** It rests on the words of Open MPI 4.1.
