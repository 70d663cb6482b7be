# A former first machine kept its old summary

A model that tested 0.3 found it. Scripts: `stale_summary`, `stale_summary_on_a_member`.

**How it showed.** A run was extended with another machine first. The old one kept a `summary.json` of 200 steps, and later starts
deleted the parts that its snapshots listed.

**Cause.** Only rank 0 looked after `--out`.

**Fix.** Once rank 0 has set its summary aside, every rank moves one that it still sees. It does so only if that is the very file
that it saw before the stores were claimed, so a paused rank that wakes leaves its successor's alone.

**Test.** `test_a_machine_that_is_no_longer_the_first_sets_its_summary_aside`.

**What is left.** A machine that gets no ranks keeps its summary.
