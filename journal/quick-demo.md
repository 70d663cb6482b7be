# A first result within ten minutes

`scripts/demo` should give its result within 10 minutes of a clone on 2 cores, and within 5 with an installed sbx. It made a release build, which had taken 1,370 core-seconds
for 371 files. It now needs 470. The uncompressed run waits 80 s for its capped links, so the build may have some 950 core-seconds.

All figures are single runs on a busy AMD EPYC, at a load of 40 to 120 on 32 cores. They count user and system time. Debian's packages were installed already, so their download comes on top.

## Options

These are seconds for one file:

| Compiler | `checks/growth.cpp` | `protocol/restore.cpp` |
| --- | --- | --- |
| GCC, `-O3` | 6.1 | 11.9 |
| GCC, `-O1`, with a precompiled header of the standard library and fmt | 4.3 | 7.2 |
| The same with `-Og` | 5.0 | 5.7 |
| The same with `-O0` | 5.5 | 7.4 |
| `-O1` and the header, with no warnings and rarer garbage collection | 3.9 | 7.2 |
| That, parsing only | 2.2 | 3.1 |
| Clang, `-O1` and the header | 3.5 | 7.6 |

I had guessed that `-O0` would be far quicker for the cold code. It is not. Half of the time is the front end's, much of it probably for templates that every file instantiates again.
A header that instantiates the common containers saved only 4% on a sample of files. A first header lacked `-DFMT_SHARED`. GCC then ignores it in silence, and every file took 3 s or more.

| Whole build, with kernels for this CPU alone | Core-seconds |
| --- | --- |
| `-O1` and the header | 1,112 |
| That, in batches of eight files | 639, with configuring |

I did not time the single SIMD target by itself.

## Batches

Ten of 76 batches do not compile, since two of their files have a private name in common. Renaming those would last only until the next such pair, and CI would need one more build to see it.
So `scripts/compile-batch` takes a failed batch again file by file. A batch could also compile, and choose another file's overload. That is why only the demo is built so, and it measures its own error.

`sbx` links a part of the solver's library without libsbx. A batch brings in the rest, so the link failed until it dropped unused sections.

## Result

| `scripts/demo` on two cores | Time | Core-seconds | Compressed step | Speed-up with the lost node | Error |
| --- | --- | --- | --- | --- | --- |
| A fresh clone of 417b398e | 7 min 23 s | 775 | 4.7 ms | 3.7x | 1.7e-4 |
| With a release build on `PATH` | 1 min 33 s | 129 | 2.7 ms | 5.9x | 1.7e-4 |

The quick build shows less of the gain, so the demo says which one it has made. It uses a full build if there is one. CI does not make the quick build.
