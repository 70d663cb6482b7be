# A job ended when the reader of its output went away

A model tester wrote `lost_log_reader_ends_the_job`. The nodes' output went to a pipe whose reader ended. Each rank 0 in turn died of SIGPIPE at its next progress line, and the job gave 141.

**Cause.** The shepherd relayed only standard error.

**It is open.** We relayed standard output too, where that is a pipe, and undid it. Another model tester showed that the relay was worse than the bug: machines that share a pipe tore each other's lines into plausible wrong numbers (`machines_tear_each_others_lines`), and a restart or a stop dropped up to 128 KiB that the ranks had written (`restart_drops_output_of_saved_steps`).
A relay would have to write whole lines, and outlive its ranks.
