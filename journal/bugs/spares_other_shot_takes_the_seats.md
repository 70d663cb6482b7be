# Another run's newer pieces kept a run's holders out

A model that tested the new seating found it. Script: `spares_other_shot_takes_the_seats`.

**How it showed.** Three spares ran a small shot of their own between two commands of a job. They then took three of its four
seats, and the job ended with 64. Seating by vintage had caused it.

**Cause.** A vintage does not say which run its pieces belong to, and only one asker at a time went before a newer one.

**Fix.** An asker brings all holders of its vintage. Until a job has made a step, one seated holder of older pieces keeps its
seat, so that the ranks know of that save too.

**Test.** `Seats.SparesWithAnotherRunsNewerPiecesDoNotKeepTheHoldersOut`.

**Cost.** A restart or two, in that case.

**What lost.** Preferring the pieces that the same command saved was not built: after a changed `--set` and back, it would resume
an older checkpoint in silence. Keeping the older holder only at the first start failed with four spares, whose own turn pushed it
out.
