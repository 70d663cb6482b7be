# Shots of 0.5 still lacked their snapshots

Scripts: `shots_of_0_5_still_lack_snapshots`, found by a model that tested upgrades.

**How it showed.** 0.5 had been asked for snapshots after the shots' end, and had given none. The next release skipped those shots.

**Cause.** It trusted the old receipt, whose request had the snapshots.

**Fix.** That receipt counts only if the first snapshot has one too. Snapshots with a bound have no files, so their receipt is trusted as before. The first version opened those shots again (`bounded_snapshots_of_0_5_taken_again`, found by a model that tested it).

**Test.** None in the suite, since it needs a survey that 0.5 has run twice. The script passes.
