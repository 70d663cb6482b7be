# A retry within the process blocked every later resume

A model found it while testing the work on surveys, after 0.3: `retry_in_process_blocks_resume`. A run failed before its first save and was opened again. Every later start was refused with 64.

**Cause.** A reopened run keeps its turn in the folder only if the store shows it. With nothing stored it took turn 1, and the next process asked for turn 0.

**Fix.** An opening that neither finished nor stored anything does not use up a turn, if the run's own options name it. One that finished still does: its store may have been removed for the next shot.

**Test.** `Reopening.AfterAFailureWithNothingSavedKeepsTheTurn`. **Cost.** One reduction at a start.
