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
unlike rank counts still agree. That is one pass over the file for each machine.
