# A moved survey was archived at its old path

Script: `moved_survey_is_archived_at_its_old_path`. Found by a model tester of 0.7.

**How it showed.** A project moved without its archive. The job gave 0, and the archive that it named stayed empty.

**Cause.** `assign_archive` took a moved folder with no archive for one on tape.

**Fix.** Only a marker says that.

**Test.** `test_a_survey_that_moves_without_its_archive_gets_the_new_one`.
