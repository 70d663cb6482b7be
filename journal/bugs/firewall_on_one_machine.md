# A firewall that stopped only MPI ended the job

A model that tested 0.3 found it. Script: `firewall_on_one_machine`.

**How it showed.** The ranks stalled five times on the same machines, with a spare idle.

**Cause.** The nodes reached each other and all ranks waited, so nothing pointed at a machine.

**Fix.** At a stall each node reads `/proc/net/tcp`. A connection to another member's host that has repeated a packet twice is a cut link,
and the machine with the most cuts is left out. Of a single cut both ends are suspects: with two seats, the first version replaced the sound one
again and again, as `membership_schedules` showed. Trying the spare in each seat in turn would take as many stalls as there are machines.

**Test.** `Seats.AMachineWhoseFirewallLetsOnlyItsNodeThroughIsReplaced`, `StuckConnections.AreThisUsersThatRepeatAPacket`.

**What is left.** MPI on another network than the members' addresses leaves no such trace. Nor does a firewall that rejects only new connections, which is [found another way](firewall-rejects-the-ranks.md).
One that rejects all the ranks' packets does, since its own machine repeats them: the spare stepped in, in each of four runs.
