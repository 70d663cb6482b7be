# A stop gave 75 before a run's first archive

A shot was saved with no archive. The next job would have given it one, but was stopped while it read its model. After `SBX_STOP_PATIENCE_S` the launcher took the silence for "no archive", and gave 75.

Silence now gives 70. A job speaks by opening a run or by `assign_archives`, which with two empty paths says only that there is none. Ranks on other hosts tell a supervisor of both facts: that their store has such a run, and that the job has spoken.

A longer wait was no fix, since a batch system ends it. The cost is a needless 70 for a program with no archive that resumes, works for over a minute before its first run, and is stopped just then.
