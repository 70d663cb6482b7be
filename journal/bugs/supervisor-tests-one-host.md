# A supervisor gave 75 for other hosts' stores

Script: `supervisor_gives_75_for_other_hosts`. Found by a model that tested 0.5 (wipes).

**How it showed.** A job was stopped while its ranks read their model. It gave 75, though another team's finished shot was not archived.

**Cause.** The signal killed the ranks, and the supervisor tested only its own host.

**Fix.** As it loads libsbx, each rank names its `SBX_STORE`. One on another host says instead whether that has a run with an archive. If so, or if the supervisor's own store has one and not all ranks are on its host, only the ranks can give 75. The stop then waits for a run to take it. Ranks that the signal has killed are started again, and a further signal after 60 s gives 70.
To give 70 at once would have ended every survey that is stopped between two shots. A supervisor with an empty store still knows nothing of ranks that have not loaded libsbx.

**Test.** `test_an_early_stop_waits_for_the_test_of_other_hosts` and `test_a_rank_on_another_host_tells_of_its_store`.

**Cost.** Such a stop takes until the next run opens.
