# Two disks that were lost just after a restore took a small run

**Found** by the fault campaign: `two_disks_wiped_after_a_change/wiped/2-3`, with seed 8. 0.7 passes.

**Cause.** A start had come to wait only for second copies, however few the third ones were. A checkpoint falls with any of its kept arrays, which include a few hundred bytes of sbx's own.

**Fix.** A start has the rule of a save: it makes the extra copies too, if they are no more than a save gives one machine, or 1 MB.

**Cost.** After a loss, one or two more rounds of copies, beside the loading. A spare takes at most twice the bytes. A large backlog is still [mended behind the steps](../mending-behind-the-steps.md).

**Test.** The simulated histories again hold each start of a small run to the whole rule.
