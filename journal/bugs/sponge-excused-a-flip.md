# A sponge's loss excused the flip that it took up

**Found by.** A model tester: `flip_before_an_idle_sponge_is_missed`.

**How it showed.** One bit flipped just before a sponge that had been idle. The job gave 0, with a state that was 3e36 off.

**Cause.** Until a net input has balanced several steps, it may be that of one step alone, so the limit had twice that for each other step.

**Fix.** A loss excuses a rise only up to eight times the net input of the reading before.

**Tests.** `JumpTest.ASpongeThatTakesUpAJumpDoesNotExcuseIt`.
