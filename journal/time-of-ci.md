# The time that CI takes

`.ci/run` had grown to 70 minutes on 32 cores. No check was dropped.

| Before | Now |
| --- | --- |
| MPICH's tests ran one at a time, since its ranks wait without yielding | They run side by side on half of the cores |
| Every test was given four cores, so a long simulation on one core held four | Each test states its cores, and CTest packs them |
| The sanitizers' tests ran as three sets, each with its own tail | One set. The sample and the leak setting are properties of the tests |
| Long tests started in the order of their folders | They start first |
| The linters ran alone | They run beside the sanitizers' build |

Each stage now prints its seconds. Running whole stages side by side was not tried: their tests have deadlines.

## A gate, and a release check

CI then took 57 minutes, which left room for one or two tries in a day's work. Most of that went to the same C++ tests again: under the sanitizers, MPICH and Open MPI 5, each with a build of its own.
So `.ci/run` now keeps one build, the linters, one install and the tests. `scripts/release-check` has the rest, and also the Slurm, aarch64 and fault scripts, which CI never ran.

Each test of 0.4 was first timed alone on a 32-core AMD EPYC, 14 at once:

| | Seconds |
| --- | --- |
| The build | 94, from 2,600 on the cores |
| The 158 tests, added up | 3,553 |
| Their time on the cores | 4,633 |
| The cores that CTest set aside, times the seconds | 13,235 |
| The longest: `accuracy.test_promise`, the checkpoint simulation, `faults.test_faults`, the membership schedules | 316, 202, 198, 178 |

So a test kept 1.3 cores busy and held 3.7, and no packing could end before 316 s.

| Change | What it gains by itself |
| --- | --- |
| A test that starts ranks holds two cores, or as many as its ranks, where it held four or more | 16 Python tests run at once where 8 did |
| A test of over 60 s runs in parts: every nth case, by GoogleTest's shards or `tests/conftest.py`, and the schedules by ranges of seeds | The longest part is one case of 138 s |
| Tests on more than four ranks start first | CTest had kept them to the end, where the last eight ran nearly one by one |
| clang-tidy takes the largest files first | Not measured |

No test's limits, deadlines, seeds or cases changed.

| Option | Why not |
| --- | --- |
| A CTest test for each case | Each would pay for Python's imports or MPI's start, and for its module's fixtures again |
| pytest-xdist | A second scheduler, which CTest's count of cores knows nothing of |
| One core for each test | 1.3 are busy on average, and some tests have deadlines |
| A compiler cache | It is empty on a new machine, so the gate must fit without it |

The first run of the aarch64 script showed that it no longer compiled: Debian had updated libc, but not the cross compiler's copy of its headers.

### Three runs in a row

The 216 tests and parts of commit ff9037ce ran three times in a row from one clean clone, and none failed.

| Run | Seconds | Beside it |
| --- | --- | --- |
| 1 | 370 | Other tests, at a load of 35 to 60 |
| 2 | 251 | A few scripts |
| 3 | 257 | A few scripts |

The first was part of a whole `.ci/run`, which took 14 minutes 46 s on that busy host, with a warm compiler cache. The linters were 460 s of it.

The release check ran in pieces, side by side, at a load of 60 to 110, so its times say little: from 64 s for Slurm to 930 s for conda, and 49 minutes for the sanitizers.
Two of the sanitizers' tests ran into their limit of 1,200 s there, and passed in 177 and 396 s once the load had fallen.

## Back under 15 minutes

With 0.6 the gate took 18 to 33 minutes: about 3 for the build, 8 for clang-tidy, 7 for the known issues and 8 for the tests.

**clang-tidy searched the system's headers,** in each of 790 files, and dropped what it found there. In one file of src/run the checks took 22 of 31 s, and the dearest of them only 13% of that.
`scripts/tidy_scope.cpp` is a plugin that leaves those headers out of the search, as clangd does. They are still parsed, and the project's own headers and templates are searched as before.

| Nine files, with more checks than `.clang-tidy` has | Without the plugin | With it |
| --- | --- | --- |
| CPU-seconds, on a busy host | 193 | 43 |
| Findings | 2,410 | The same 2,410 |

A file of planted faults gave 42 findings of 28 checks either way. One moved, from the system's declaration of a function to the file's own.
That file also crashed the first plugin, which gave `bugprone-forward-declaration-namespace` a class from inside `extern "C"`.

| Other change | What it gains by itself |
| --- | --- |
| The linters run beside the build and the install, at the lowest priority | The time in which either leaves cores idle. Not measured |
| The known issues run in the tests' schedule, early, and each holds four cores as before | Their stage lasted as long as its slowest script. Now they cost their share of the cores |
| `new_folders_and_new_results` ends its supervisor at the seventh start | It had waited for the supervisor to give up on a program that refused to run. That once took 397 s, though only 26 s in a repeat. It now takes 27 s on a busy host |

| Option | Why not |
| --- | --- |
| clang-tidy on batches of files | Some checks look only at the main file, and one file's use would hide another's unused `using` |
| Skipping the bodies of the system's functions | Some checks follow an argument into them |
| The linters beside the tests | Ranks that yield would hand their cores to clang-tidy, and some tests have deadlines |

**Most expected failures had been marked as races,** and so could not fail. Few were. A stop is heard within 16 steps, so a script that leaves more is certain.
One script now kills and stops by events, and one gives a spinning rank time to be seen. A true race states its reason in `tests/known/expected.toml`, and runs only in `scripts/release-check`.
Three runs did not prove a script certain: `blocks_between_start_and_finish` hung five times running, and then in only four of nine tries. Its 2 MB could all leave inside `start`. With 16 MB it hung in 24 of 24.
Freezing the disk while the ranks wait did not make `freeze_during_a_copy_holds_mpirun` certain: the bug then seldom showed, since it needs a write under way.

**The tests' order has little left to give.** A model of CTest's packing took the times of 135 of 325 tests from a busy host, and drew the others. It ended 8% after the bound that the reserved cores set.
Starting 24 more long tests early changed nothing there, and starting all tests of three or four cores first cost 3%. Neither was kept.
