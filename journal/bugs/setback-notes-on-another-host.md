# The notes of setbacks failed on a supervisor's other hosts

Found by a model tester. Scripts: `flip_on_another_host_ends_the_job`, `other_user_steers_the_setback_notes`.

**How it showed.** Under `sbx supervise`, one flip on the second host gave 64 and blamed `after_step`. Another user who made the launcher's folder there, with a link in it, had 40 bytes appended to the owner's file.

**Cause.** A rank left its note beside the launcher's roll, by the bare path. That folder is only on the supervisor's host.

**Fix.** The path is taken only if its folder is the user's own. Otherwise the note goes to the supervisor on the rank's stderr, as a job's other notes do.

**Tests.** `test_a_supervisor_hears_of_a_flip_on_another_host` and `test_no_note_goes_into_a_folder_that_others_can_write`.
