# Ranks outlived their node while its log was blocked

A model that tested 0.3 found it. Script: `ranks_outlive_blocked_log`.

**How it showed.** A node whose output nobody read was killed. Its ranks were alive 11 s later.

**Cause.** The shepherd was blocked passing on their standard error, and never saw its node's socket close.

**Fix.** A thread of the shepherd waits for that, and kills the ranks a second later if they are still there.

**Test.** `test_ranks_die_with_their_node_even_if_nobody_reads_its_log`.
