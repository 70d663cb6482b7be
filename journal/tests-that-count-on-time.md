# Tests that count on time

A test of the fault checker failed in CI because it counted on a periodic save at a given step. A model that wrote none of the
tests then looked for others like it, above all among those that came after 0.3.

## What a test may count on

From `Saver::make_room`, `Saver::complete_cut` and `Saver::~Saver`:

| Certain | Not certain |
| --- | --- |
| The first periodic save of a start | Any later one: it is skipped while the last is under way |
| The saves of a stop, of `finish`, of an audit and of a verdict | The step of a stop, which takes rounds of up to 32 steps |
| Every joint save of runs in turn, since the steps wait for it | The saves of such a run once it is alone |
| A run that is dropped completes its save, unless the commit is still held for that step's results | An exception that unwinds the run, or halts it, waits for no save |

`recall` waits for the saves that have begun, even if it finds nothing. A test can use that in place of a sleep.

## How they were found

Besides reading, the tests ran with a preloaded library that replaces `fsync` and `fdatasync` by a sleep of 25 ms, four or five
tests at once on three cores of a busy host. That skips nearly every save that can be skipped, so such a test fails every time.
Reading had suspected only the first of the two tests that failed so. None of this ran under sanitizers, MPICH or Open MPI 5.

## Mended

| Test | What it counted on | Now |
| --- | --- | --- |
| `TheWallTimeLimitStopsOnceTheArchiveHasTheLastStep` | Two starts, each with twice the longest save of the whole process, had to fit in 0.9 s. It failed with slow syncs | The limit doubles until a step fits. Each turn makes all the old checks, so a clock that is not reset still fails. The last start, from the archive, has no limit |
| `StoredVerdicts.GoOnAfterCrashesThatNoTwinWouldOutlast` | Each save had to be over before the crash. It failed with slow syncs | Each real step waits for the saves. The limits on crashes are the same |
| `StoredVerdicts.AreSavedEarlyAfterCrashes`, `AreOwedByAnExactStartToo` | The same, by reading | They share that loop |
| `both_holders_away` | No save could mend the deleted third copy before the kill. By reading; never seen | The copy is deleted again after the kill |

## Judged sound

These passed once with slow syncs, as the mended C++ tests now do:

- `checkpointer_test`, `run_test`, `identity_test`, `isolation_test`, `results_test`, `protection_test`, `going_back_test`, `request_test`,
  `verdict_test`, `audit_test`, `turn_archives_test`, `turn_ends_test` and `series_test`;
- `test_readers`, `test_results`, `test_following`, `test_stores`, `test_saved_frames`, `test_wave_outputs`, `test_checker`, and
  `test_series` but for its Fortran test, which was not built;
- `test_a_start_that_does_not_compress_replaces_the_steps_before_it`, with syncs of 100 ms.

By reading alone:

| Tests | Why |
| --- | --- |
| The simulations of checkpoints, archives and membership | Their clock is simulated, and they are seeded |
| `test_launch_codes`, `test_launch_host`, the new tests in `test_launch_nodes` | They wait for events, with a patience of 60 s or more |
| `test_wall_time`, `test_archive`, `test_wave_copies` | They need a limit to have passed, which load only helps |
| `test_tenants`, `limits_test`, `witness_test`, `looks_test` | They count only on first and last saves |
| `turns_test` | It counts on joint saves and on a stop's. Its run with slow syncs was cut short |

The other fault scenarios, the survey drivers, `delays_test` and the bindings' tests were only searched for sleeps and intervals.

## Left as they are

These depend on the clock by their nature, and have wide margins.

- `ASolverThatIsSeldomInsideSbxIsSavedWithinThreeSteps` gives a save 1.2 s, and `PacingDoesNotMakeASaveMissItsDeadline` 20 s. Both passed with slow syncs.
- `ParkedArraysMoveIntoMemoryOnceTheirDiskIsFull` drops one check if its writes took 0.4 s. `ParkedArraysGoWithTheirRun` needs 16 deletions within 2 s.
- `AreSavedEarlyAfterCrashes` tests saves by the clock, and allows 30 crashes.
- `test_thousands_of_other_datasets_cost_little` allows 20 s, and `test_a_rank_that_works_before_its_run_is_left_alone` needs some CPU time in every 2 s.
