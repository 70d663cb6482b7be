# An idle node's old store ended a sound job

A model that tested 0.3 found it. Script: `old_disk_ends_the_job`.

**How it showed.** A job was started over on empty stores. A spare came back with the first attempt's store, and all nodes exited
with that attempt's 64.

**Cause.** An ending was taken for the job's own if its round was higher. Rounds start again on empty stores.

**Fix.** An ending names its job. A node in the middle of a job drops the views and endings of any other, unless their sender is
living that job. It takes only their round, so one restart puts its job ahead. Nodes that have seen the job lead before those that
have not.

**Test.** `Endings.ASpareWithTheDiskOfAFailedAttemptDoesNotEndTheJob`, the schedule `old_disk`, and the planted bug
`any_disk_is_believed`.

**Cost.** One restart.

**What lost.** Only refusing the ending would let the old view replace the job's, which then goes on under a new name, with the
old store seated for its vintage. Ignoring the node altogether loses a spare, and any rebooted node that believes it. Neither was
built. The first version excused any view of a round whose roll call the node had answered, and four of the first seeds showed
that its own view's round passes that test.
