# Another user could stall the ranks' port

A model tester wrote `other_user_stalls_the_ranks_port`. Each connection that sent one byte held PMIx's only thread for 5 s.

**Cause.** PMIx accepts the connections itself, and has no hook for them.

**Fix.** `sbx` defines `accept`. In the process that serves the ranks, it asks the kernel who owns the other end, and shuts another user's connection down. It still returns that connection, since PMIx may close its port after an error.

**Test.** `test_connections_to_the_shepherd_do_not_stop_its_ranks`.
