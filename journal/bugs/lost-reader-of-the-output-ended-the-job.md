# A job ended when the reader of its output went away

A model tester wrote `lost_log_reader_ends_the_job`. The nodes' output went to a pipe whose reader ended. Each rank 0 in turn died of SIGPIPE at its next progress line, and the job gave 141.

**Cause.** The shepherd relayed only standard error.

**Fix.** It relays standard output too, where that is a pipe or a socket. A terminal or a file is still the ranks' own, so their buffering stays as it was.

**Test.** `test_ranks_outlive_the_reader_of_their_output`.
