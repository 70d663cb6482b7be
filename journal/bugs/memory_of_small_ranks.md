# Small ranks pass a low `memory_factor` (open)

A model that tested 0.3 found it. Script: `memory_of_small_ranks`, which asks for 1.1 with `compress = "always"`.

**Cause.** Compression has a fixed cost. On the script's ranks it was 1.55 MB of the library's code, which a machine's ranks share, and 0.67 MB of private memory. The factor allows 0.67 MB in all.

These are the MB a rank over an idle one, from one run each on a busy host. Each rank was a machine.

| Grid, ranks | `off` | `lossless` | `always` | `always`, `block_bound = 0` | `always`, `time_budget_s = 0` |
| --- | --- | --- | --- | --- | --- |
| 48 x 32 x 40, 8 | 6.7 | 7.3 | 9.1 | 8.0 | 8.1 |
| 96 x 64 x 80, 8 | 11.4 | 11.7 | 14.8 | 13.0 | 13.4 |
| 96 x 96 x 96, 4 | 20.6 | 22.1 | 23.6 | 21.9 | 22.4 |

| Option | Why not |
| --- | --- |
| Give the codec no history | It has almost none: `always` took the same with factors of 1.1 and 1.5 |
| Send exact blocks within a lossy run | Tried, in the last two columns. It is still 1.14 to 1.20 times on the smaller grids |
| Turn `compress` off where the fixed cost does not fit | That depends on the rank count. A restart on more ranks would then be exact, and an exact start gives up all the lossy steps before it |
| Refuse the setting | For the same reason, a restart could end a job that was running |

The measurements also showed [a fault with the default factor](auto-took-memory-for-its-train.md), which is mended.
