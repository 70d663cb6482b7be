# Mistakes in inputs and outputs that gave wrong answers

## The problem

A review tried the slips that operators and solver authors make. These ended with code 0 and a wrong or
misleading result. Each now has a test that failed before its fix. Options were weighed, not built, unless
a figure is given. Times are from a shared 32-core AMD EPYC.

## Earlier results in `--out`

A run that started over left `state_250.npy` of its first pass, 1e-2 off, among results good to 1e-4. So did
another problem that had left no mark. An extension that stopped with code 75 left the shorter run's
`summary.json`, which scripts take for completion.

| Option | Verdict |
| --- | --- |
| Refuse an `--out` that holds results | A start that crashed before its first save leaves snapshots too, and its restart must go on unattended |
| Delete them | They may be the only copy of another run's results |
| Move all aside at each start | Every restart would move the snapshots since its checkpoint, 2 TB each at the lab, and keep them beside their replacements |
| **Move the summary aside after the restore, and other snapshots just before the new summary** | Chosen. A restart moves no snapshot, and the summary vouches for everything beside it |

Files that the run writes again are replaced, as before. A plain rename into `superseded/` would let a replaced
rank 0 wake and move its successor's files, so each goes through the staging folder. A crash between the two
renames leaves it there, and the start that clears that folder completes the move.

A finished run that is then asked for snapshots takes no step, and so wrote none. It now takes the last from the
restored state, and keeps it like any other.

## Unlike copies of a model

The fingerprint sums each rank's digest of its own part, so a mixture of two files was just another model.

| Option | Verdict |
| --- | --- |
| Each machine digests the whole file | Exact, but 500 GB a machine at every restart |
| Compare sizes and modification times | `cp` and `scp` give equal files other times |
| Each rank also reads a neighbour's part | Doubles the reading, and sees each part in only two copies |
| **The size, and 256 stretches of up to 64 KiB** | Chosen. Exact up to 16 MiB, and the same for every format |

It took 14 ms on a sparse file of 500 GB, which leaves out the disk's 256 seeks. It can miss a change that spans
under 1/255 of a large file. It also refuses copies that differ only in a header, which copying one file cures.

## Boxes that overlap as much as they miss

`transpose` compared volumes, so a forgotten origin passed. Testing all pairs of boxes takes 8 million
intersections a rank at 4,096 ranks, and marking cells takes memory like the array's. Instead each box adds
alternating signs at its eight corners, and the cover is exact just if they cancel against the `to` box's.
For 4,096 boxes that took 0.5 ms in order and 2.8 ms scrambled, once for each layout.

## Arrays that do not fit their box

A plan knew only how far its blocks reach, so a padded array, the whole grid or a turned array passed. A
transpose's layout now carries both extents. Demanding the box's very shape would refuse flat arrays and those
with an axis for a vector's parts, so a shape passes if it merges the box's axes or splits them. In two runs of
`bench.languages` each, Python's cost over C++ on blocks of 256 B was 2.6% and 1.8% before, and 2.8% and 1.9% after.

## Fewer steps than the store holds

`Options::steps` is the budget, and runs may pass it, so the library cannot refuse. The examples, `sbx-acoustic`
and the manual's loop now do, as `sbx-wave` did.

## Models that were misread

Packed HDF5 integers were taken for speeds. `scale_factor` and `add_offset` have one meaning, so they are applied.

Speeds in km/s gave useless traces. A least speed would refuse a problem in scaled units, and a printed range alone is
easily missed in a batch job. So the run prints the range, and refuses what no choice of units explains: sources that all
peak at 5 times the grid's highest frequency or more. The slip multiplies that ratio by 1,000, so it is missed only where
the sources peak below 1/200 of that frequency.

Whole numbers in the wrong byte order read as about 1e-38. The energy then divided by zero, and the message blamed the
amplitude. Such speeds are now refused, and refusals of a raw file's speeds as too low or not finite name the other byte order.

## Traces beyond float32

`traces.sgy` held infinities for a loud float64 run. Refusing at the end would withhold a right `traces.npy`, and scaling
would mislead readers that ignore the header. So it is clipped, and the run and the header say so, as for resampling.

## In full, as the manual had it at 3ea2fa0d

The manual now keeps only what a user needs. These are the finer rules and the figures that it left behind.

### What a table may look like

A table is text: save a spreadsheet as CSV.

| | Is read | Is refused |
| --- | --- | --- |
| Encoding | UTF-8, Windows and Latin code pages, and UTF-16 with a byte-order mark; any line ends | Other binary files, such as `.xlsx` |
| Header | The first line that has the columns' names, in any order and any case. `X (m)` is `x_m`. Titles above it are skipped | No header, a name that is missing or there twice, and other units, as in `x_km` |
| Other columns | They are skipped, and the run lists them | One that begins like an optional column that is absent, such as `shot_id` or `delay_ms` |
| Separator | The header's: comma, semicolon, tab, `\|` or spaces. Cells may be quoted or padded | A row with more cells than the header |
| Rows | Empty ones, repeats of the header, and lines that begin with `#` and a space are skipped | An empty cell or text in a column that is read, as in a row of totals. A `#` before a whole row whose first column is not read |
| Numbers | `12.5`, `1.25E+01` or `12,5`, with one decimal mark for the whole table | Units, separators of thousands, NaN |

`1,250` could be either of two numbers, and so could `1.250` unless commas separate the cells. If no other number in the table
shows its decimal mark, the run asks for it: `shots = { file = "shots.csv", decimal = "," }`.

### The wavelet

| `wavelet =` | Meaning |
| --- | --- |
| `{ file = "w.csv" }` | A table with `time_s` and `amplitude`. The times rise by equal steps, to within 1% of a step |
| `{ file = "w.npy", interval_s = 0.002 }` | An array of one dimension, or a table with only `amplitude`. The first sample is at time 0 |
| `{ peak_hz = 10.0, delay_s = 0.15, amplitude = 1e9 }` | A Ricker wavelet |

A file may also have `delay_s` and `amplitude` beside it, which default to 0 and 1. The source adds
`amplitude * w(t - delay_s) / cell_volume` to [`s`](../docs/wave.md#the-equations). So in a uniform medium, `u` is
`amplitude * w(t - delay_s - r / c) / (4 pi c^2 r)`. Row `n` of a trace is at `t = (n + 1) dt_s`.

The run starts at time 0, so give a wavelet that begins earlier a delay. `w` is 0 beyond its samples. Between them it is a windowed sinc,
which also removes what steps of `dt_s` cannot hold. The grid carries nothing above `c / (2 spacing)`, so filter the wavelet to well below that.

With `wavelet`, an item of `sources` needs only `position_m`, and may have `delay_s` and `amplitude` as a row of `shots` does.

### Positions between nodes

`positions = "exact"` spreads a source over 12 nodes along each axis on which it is not at a node, by a sinc under a Kaiser window. A receiver
reads them with the same weights. Each axis is right to 0.15% for waves of three nodes or more. The grid wraps round, and an axis of one node has no positions.

It is the default with `shots` or `receivers`. Other run files keep `"nearest"`, unless they ask.

### A free surface

`free_surface = true` holds `u` at 0 in the plane of the top nodes, so waves come back from there with the other sign. The grid is not doubled:
the result is that of a mirrored model, to round-off, with the memory and the traffic of the plain one.

- The sponge leaves the top out. `u` is also 0 one spacing below the last node, which a sponge hides.
- A source or a receiver on the surface is refused, since it would be silent. With `"exact"` positions, any depth above 0 will do.
- Every `laplacian` works, with compression. `"edges"` then does not cut z.

### What a survey writes

| In `--out`, on rank 0's machine | Content |
| --- | --- |
| `shot_0101/` | All that [a run writes](../docs/wave.md#what-a-run-writes). `traces.sgy` is the gather |
| `survey.json` | `shots`: each one's `shot`, `folder`, count of `receivers`, and whether this start `skipped` it. It is written last |

**The folder with `survey.json` has the results.** Until then it holds `UNFINISHED.txt`.

| Bytes of a trace's header | Content |
| --- | --- |
| 9, 17 | The shot's number |
| 13 | The receiver's place in the gather, from 1 |
| 37 | The horizontal offset, in whole metres |
| 73, 77, 49 | The first source's x, y and depth, scaled by bytes 71 and 69 |
| 81, 85, 41 | The receiver's x, y and elevation, which is -z |

With segyio, open a gather with `ignore_geometry=True`.

### Giving the command again

Each shot is a run of its own, with its own tolerance, checkpoints and subfolder of `archive`. Later shots use the first one's
[certificates](../docs/accuracy.md#many-shots-of-one-model), and so skip the checks of the solver and the model.

| The shot | What happens |
| --- | --- |
| Is finished, and its files are untouched | It is skipped, and its store is not opened |
| Is finished, but its files are damaged, or on a machine that no longer has rank 0 | They are written from its store, with no step |
| Was stopped or killed, or is given more `steps` or a lower `tolerance` | It resumes as any run does |
| Is new in the table | It is taken |
| Has left the table | Its folder stays, but `survey.json` does not list it |
| Has other positions, or another wavelet or model | Its store refuses it, with 64. Remove that shot's folder, on every machine and in the archive, and it starts over |

Each finished shot keeps its last states in the stores, which is some five times the raw state over all machines. For many short shots, set
`checkpoint_every_s = 0`. Finished shots are still skipped, but a failure then repeats the shot that was under way, and those whose files were lost.
