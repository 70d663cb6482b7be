# The run's own code got its names, and hardly shrank

**The problem.** `src/run` with the saver had 10155 lines. Its names were metaphors, and we took much of it for guesses that `Turns` had made needless.

**What changed.** `solve` and the loop of tasks take a solver in one way, and all loops count a step in one way. `Turn` is now `OpenRun`, `Guarded` is `DeclaredInputs`, `Inputs` is `Dependencies` and `Places` is `RingBuffers`.
`going_back.cpp` is `rollback.cpp`, `left_out.cpp` is `unsaved_memory.cpp`, and `following.cpp` is `other_folders.cpp`. Older entries here use the old names.
The merges left 10103 lines. Splitting `impl.cpp` by its jobs, with the new names, left 10111.

**The wrong guess.** By reading, each mechanism that looked needless is the only one that does something. None of these removals was built.

| Candidate | What would be lost |
| --- | --- |
| `SwapWatch` | A loop on `end_step` with no `calibrate` could swap its buffers unseen |
| `OpenRun::is_cut_short` | A `finish` in a handler would turn another run's 70, which a launcher retries, into a refusal |
| `OpenRun::is_interrupted` | `end_here` in a C++ handler would save half a body |
| The file left by a refusal of undeclared turns, now that the record has a flag | Stores before record 13, and an undeclared loop that gets a little further in each start |
| The order of old cuts, and open arrays | The partners that 0.4 saved |
| One of the two agreements on saves | A lone run would block in each step, or a group would decide a turn late |
