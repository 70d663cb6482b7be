# A start that was refused changed the stores

A model that tested 0.3 found it: `refused_duplicate_ends_the_job`, `backup_after_refusal`. A duplicate job on other machines was refused,
and ended the sound one with 66. A backup that was unpacked after a refusal stayed unseen.

**Cause.** A start claimed the stores and the output folder before it looked for a checkpoint. And a store read only the latest folder in
`checkpoints`, which the refused start had made.

**Fix.** A start first goes by the names of the files. If something was saved and no checkpoint has all its pieces, it waits for absent
machines, looks once more, and is refused with no claim. A store lists and reads all its folders, and a claim merges them, so a backup also
works after a start that did claim.

**Test.** `Refusals`. In the random schedules, a last job that is refused must make no system call that writes.

**Cost.** One more manifest is fetched at each start. Such a refusal is in no `events.jsonl`.

The second look first demanded the same candidates. A job that is running moves its mark on, so the duplicate would have gone on to claim.
Only the machines' own manifests are compared. Claiming the output folder last would not do either, since the archive fences too.

Pieces that are there but damaged, and a solver that differs, still show only after the claim.
