# Reading a model as its file describes it

## The problem

The first readers took the numbers and ignored what the file said of them. A netCDF cube with the
dimensions (depth, y, x) was laid on its side whenever the grid was a cube. A SEG-Y volume numbered at
bytes 9 and 21 was taken as unnumbered, and scrambled if it was sorted by crossline. Five sound files
were called damaged. Copies over 16 MiB were compared by samples, and an edit of two planes in 2,048 got
through: the traces were 28% off.

## Honour, or refuse

Each statement in a file falls in one of two kinds.

- **One reading:** the order and direction of named axes, units of speed, packing, revision 2's offsets.
  These are applied.
- **Several readings:** these are refused, with the key that settles them. A SEG-Y file "in feet" may have
  speeds in either unit. Lines numbered at other bytes could be guessed, but which field is x could not, so
  the message lists the fields that change like line numbers. A spacing that differs from the run file's
  could be either side's mistake, and we do not resample.

The sample interval was the hard choice. Tools write 4,000 or 1,000 by default, so many sound files state
a wrong one, and our own tests' files did. A warning would keep those running, but a model sampled at 10 m
and run at 20 is a wrong answer with exit code 0. So it is refused, and `spacing = "ignored"` is the upgrade step.

## Which way is up

Only `positive` and four exact names marked an upward axis. A `standard_name`, a name with a unit, an auxiliary coordinate, a padded
`"up  "` and a plain `z` from -3,000 to 200 were all read upside down, with exit code 0.

| Option | Verdict |
| --- | --- |
| Add those five spellings | The next file has a sixth |
| Refuse whatever lacks `positive`, as CF would | Most plain files with `depth` or `z` would stop working |
| Turn the model so that its speeds rise with depth | It guesses from the data, and is wrong under salt or permafrost |
| **Gather every statement, rank them, and refuse what they leave open** | Chosen |

So the readers now hand over every variable of the file, and one place links coordinates to dimensions. Names and descriptions are
split into words. A plain `z` of both signs is refused either way round, since -200 to 3,000 is a depth under a hill or a height above a
valley. One guess stays, as in 0.2: a plain `z` with no negative value is a depth, because the run file's z is.

CF lets `positive` overrule a name. `depth` with `positive = "up"` and negative values is common, and is honoured. With positive values it would
put the whole earth in the air, so that is refused.

The key that settles it is `z_starts_at`, not `positive`. It needs no coordinates, so it also serves `.npy` and raw files.

## Signs that are not understood

Ranking statements still passed over whatever it did not know. Six more files ran wrong with exit code 0: longitudes across the 180th
meridian, a link to another file, a height at each node, MATLAB's n x 1 vectors, a missing tile, and an interval in each SEG-Y trace.

| Option | Verdict |
| --- | --- |
| Add the six | The fourth round would follow |
| Refuse every attribute and dataset that is not known | Short and safe, but nearly every real file has a title, a wavelet or a second property |
| One key that ignores all geometry | It would be set blindly, and the model would be upside down again |
| **Act only on coordinates. Any other sign must agree with the plain reading** | Chosen |

So a sign can stop a run but never turn a model. Every refusal goes through `doubt`, which takes what is left open, names the keys for it, and
returns if the run file has them. A key that a message names therefore works by construction. That needed `x_starts_at`, `y_starts_at` and `gaps`.
Attributes, small datasets, records and JSON are brought to one form first, so a rule is written once.

HDF5 does not record which values of a stored chunk were written, and water is a natural fill value. Refusing every value that equals it
would refuse whole files. It passes as a cover from the top, and is a gap anywhere else. A file whose top planes alone were never written, within
stored chunks, is still read.

We wrote files with xarray, h5py, netCDF4, hdf5storage and segyio, each on a cube and on 8 x 6 x 10:

| Files | Misread or wrongly accepted by 0.3 | By the first version | After the fixes that they led to |
| --- | --- | --- | --- |
| 84 kinds, 168 files | 66 | 45 | 0 |
| 53 more kinds, 106 files | Not run | 29, with the fixes above | 0 |

The second row is the honest measure: signs are known by English words, so a new vocabulary can still pass unseen. The readers also did not get
shorter, as we had hoped. They grew from 2,197 lines to about 3,160.

Two things went wrong on the way. HDF5 opens a virtual dataset's sources with file locking on. Our check held them open with it off, and HDF5 then
silently gave the fill value for tiles that were there. And a file with 5,000 other datasets took 45 s, since both listing by index and asking an
object for its name search the group. One `H5Lvisit`, with objects known by address, takes the whole run to 2 s.

## SEG-Y's scale factors

The standard defines byte 169 as 2^-N for the least significant bit, which a float does not have. We applied it to floats too, so
a writer's stray 1 halved the speeds. Ignoring it would be as wrong for a writer who meant it, so such a file is refused. The transduction
constant was ignored. It is applied where its unit is m/s. Revision 0 leaves those bytes unassigned, so there any other unit
means that they hold something else.

Revision 2.1 gave bytes 3509 and 3510 to the survey's type. We read them as part of the count of extra trace headers, and called
sound files cut off. We checked these fields against other readers' sources and notes, not against the standard's own text. A 2.1
layout stanza, which may move the fields of a trace's header, is not read.

## Libraries

| Option | Finding |
| --- | --- |
| libnetcdf for HDF5 too | Not built. It would change what plain HDF5 files open, so HDF5 keeps its own library |
| libnetcdf for netCDF-3 | Chosen. It returns zeros past the end of a cut file, which `add_offset` would turn into likely speeds, so the reader works out the least size that the header implies |
| Keep segyio | Debian's 1.8.3 reads five sample formats and nothing of revision 2. The one conda-forge build that we could get pins Python 3.8. What was left for it to do was IBM floats and a `pread` |
| UDUNITS | Not tried: it needs an XML database at run time, for four units of length |

Both netCDF kinds feed one `Variable`, so the CF rules are written once. Bytes have no default fill, as the
netCDF guide advises, since packed bytes use all 256 values.

## Copies

A machine's ranks share the reading of its whole copy, in stretches whose hashes add up, so machines with
unlike rank counts still agree. That was one pass over the file for each machine: 1 PB at each start, for a
model of 1 TB on 1,000 machines. Now the ranks that see one file share the pass, and if all see the same one, nobody reads it.
A file is known by its inode, its size and the time of its last change, which no program can set.

| Option | Why not |
| --- | --- |
| Each machine also reads its neighbour's part | It costs little with local copies too. But two versions that differ in two places can be mixed unseen |
| Trust copies of equal size and modification time | `cp -p`, `rsync` and `touch` set that time |
| Remember a copy's digest beside the store | It would spare restarts the pass over local copies. It needs a new stored file, and a model that fits each local disk is small |

## In full, as the manual had it at 3ea2fa0d

The manual now keeps only what a user needs. These are the finer rules and the figures that it left behind.

### Files

| Ending | `format` | Holds |
| --- | --- | --- |
| `.npy` | `"npy"` | Integers or reals, in any byte or memory order |
| `.raw` `.bin` `.f32` `.vp` | `"raw"` | Values alone |
| `.h5` `.hdf5` `.hdf` `.mat` `.nc` `.nc4` | `"hdf5"`, `"netcdf"` | An HDF5, MATLAB 7.3, netCDF-4 or netCDF-3 array |
| `.sgy` `.segy` | `"segy"` | A stacked volume up to revision 2.1, in either byte order |

sbx-wave applies what a file states for certain. It refuses other signs of geometry or of missing data, and names the keys
that settle them. A key overrides the file:

```toml
model = { file = "crust.nc", dataset = "vp", axes = "zyx", units = "km/s", spacing = "ignored" }
```

| Key | Says | Formats |
| --- | --- | --- |
| `units` | `"m/s"`, `"km/s"`, `"cm/s"` or `"ft/s"` | All |
| `axes` | The file's order, slowest first. The default is `"xyz"`. MATLAB stores `vp(x, y, z)` as `"zyx"` | All; SEG-Y only without line numbers |
| `x_starts_at`, `y_starts_at`, `z_starts_at` | Which end the file has first: `"west"` or `"east"`, `"south"` or `"north"`, `"top"` or `"bottom"`. | All but SEG-Y |
| `spacing = "ignored"` | The nodes are `spacing_m` apart whatever the file says, as for degrees | HDF5, netCDF, SEG-Y |
| `gaps = "ignored"` | Values that look missing are speeds | HDF5, netCDF, SEG-Y |
| `dataset` | Which array, if there are several, or if the only one is called a slowness, a density or the like | HDF5, netCDF |
| `dtype` | A NumPy code. The default is `"<f4"` | Raw |

A 2D array is read on a grid, or a `model_grid`, that is one node wide. Its default order is `"xz"` on `[x, 1, z]`.

### HDF5 and netCDF

`units`, `scale_factor`, `add_offset` and `_Unsigned` are applied, and links are followed. A coordinate is a dimension's
variable or scale, one listed in `coordinates`, or an array beside the speeds with a name such as `x`, `lon` or `depth`.
It must be even, the same along every line, and fit `spacing_m` to 0.1%. A falling x or y is turned round, and so is an elevation:

| The vertical coordinate (the first row that applies) | Is read as |
| --- | --- |
| Has `positive`, or the speeds or the file state it | Stated, unless its name and its values both say otherwise |
| Is called an elevation, altitude, height or radius | An elevation. If its values are mostly above 0, the word must be in its name or begin a description, and none may say "below" or "down" |
| Is a depth or a plain `z`, with no value above 0 | An elevation |
| Is a depth mostly above 0, or a plain `z` whose least value is from 0 to one step | A depth. A plain `z` is refused if the upper half is then over 2% faster than the lower |

These are refused:

- Any other vertical coordinate, such as a plain `z` from -3,000 to 200, or from 1,200 to 1,340.
- Equal sides whose names are not understood, count down as `(j, i, k)` and `(n3, n2, n1)` do, or were lost in a copy to another file.
- On an axis with no coordinate, an attribute or a vector that may contradict the run: `dz = 10` on a grid of 20 m,
  `dx_ft = 20` on that grid, `dims = "zyx"`, `z_up`, a `GeoTransform`. These are known by common English words, and one that agrees with the run passes.
- Speeds with no `units` whose description names a unit other than m/s, such as `uom = "ft/s"`, or whose depths are in feet.
- A scale or an offset other than the speeds' own `scale_factor` and `add_offset`, and a vector of times in place of depths.
- A `_FillValue`, `missing_value` or `nodata`, a value outside the valid range, or a `mask` that varies.
- Chunks that were never written, and a virtual dataset or a link whose source is missing, and a netCDF-3 file that is cut off.
- HDF5's own fill value at the bottom or beneath another speed. As water on top, it passes.

### SEG-Y

Inlines (byte 189, or `inline_byte`) run along x and crosslines (byte 193, or `crossline_byte`) along y, from the lowest number.
Sample formats 1 to 3, 5, 6, 8 to 12 and 16 are read.

- The volume may be sorted either way, but must be complete and evenly numbered. Traces with no numbers are
  in the grid's order, y fastest. If other bytes may hold numbers, such a file needs `axes = "xyz"` or `"yxz"`.
- A layout stanza of revision 2.1 is not read, so a file with one needs `inline_byte` and `crossline_byte`.
- Each stated sample interval must be the spacing in z, in thousandths or in whole units. Stated coordinates
  must put each trace on the run's grid, which may be rotated. A file in feet needs `units`.
- Dead or muted traces are refused, as are traces that differ in length, delay or datum, after their scalars
  (bytes 69 and 215).
- A weighting factor (byte 169) is applied to integers, and a transduction constant (byte 205) if its unit is m/s. Any
  other factor needs `scale_factors = "applied"` or `"ignored"`.

To catch unmarked km/s, sbx-wave refuses a run in which every source's
`peak_hz` is at least 5 times the highest frequency that the grid carries. It also refuses a file without the key `units` whose speeds are
all under 20, if `dt_s` is under a thousandth of the limit that they give.
