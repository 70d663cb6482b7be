# Saves were passed over while idle machines held them

A model that tested 0.3 found it. Scripts: `holders_never_together`, `new_members_start_over`.

**How it showed.** With one rank a machine, three former spares rebooted for 4 s, and the job passed over all 11 checkpoints and
exited with 64. With a new member list of the same length, the ranks went to three empty machines, and the run started over with
exit code 0.

**Cause.** Seats went to the places of the last view, whatever their stores held. Each holder that was brought in pushed the one
before it out.

**Fix.** The roll call carries each store's vintage: the number of the start that saved its newest piece. A new job, or a restart
for missing pieces, seats the newest first. See [seats-follow-the-data](../seats-follow-the-data.md).

**Test.** `Seats.TheHoldersOfTheNewestSaveAreSeatedTogether`, `Seats.ANewMemberListSeatsThoseWithPieces`, and the
schedule `holders`.

**Cost.** A node lists its store before it answers a roll call. That time was not measured.
