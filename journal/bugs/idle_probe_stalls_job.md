# An idle connection to the shepherd's port stopped the ranks

A model that tested 0.3 found it. Script: `idle_probe_stalls_job`.

**How it showed.** A monitor connected to each local port and sent nothing. The ranks hung in `MPI_Finalize`, and a finished job
was restarted.

**Cause.** PMIx reads a new connection's greeting on its only thread, with no time limit.

**Fix.** The shepherd sets `TCP_DEFER_ACCEPT` on that port, so a silent connection is not handed over, and a receive timeout of 5
s, which accepted sockets inherit.

**Test.** `test_an_idle_connection_to_the_shepherd_does_not_stop_its_ranks`. A connection that sends half a greeting has no test.
