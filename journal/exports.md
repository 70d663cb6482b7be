# Results that other tools open

## The problem

A model that tried 0.6 as a new user got an HDF5 file with one bare dataset: no coordinates, no times and no error bound. Only `sbx-wave` could write SEG-Y, and nothing opened in ParaView.
The stores did not know a run's spacing, time step or receivers, so no exporter could have done better.

## Where the geometry lives

| Option | |
| --- | --- |
| In the ledger | Every manifest would hold every receiver, and each resume compares the ledger |
| An event in `events.jsonl` | An archive has no events |
| A file in the output folder | It is on one machine, and an export names stores |
| **An item of bytes in the checkpoint, written by rank 0** | It has the checkpoint's copies, reaches the archive, and needs no new format |

The item costs rank 0 24 bytes a receiver in each save, before zstd, or what six float32 samples cost. A run that describes nothing writes no item. No resume compares it, so a start may add it, correct it or drop it.
A finished run saves nothing more, so its labels cannot be corrected in the store. `--dt` and `--spacing` do that at the export, and serve the stores of earlier releases too.

The description names its grid. A PML's memory has a grid of its own, and with the main grid's spacing its second layer would have been put beside the first. It gets node numbers.
The count of positions is compared with the traces only at the export, which then leaves the positions out and says so. A refusal there would have withheld the samples for a label.

## The formats

**HDF5** has dimension scales, which is all that netCDF 4 asks of a file, so xarray opens it with no plug-in. The values are still one contiguous stretch, written a piece at a time. An array that the program calls `x` keeps its name, and the axis becomes `x_`.

**XDMF** took three tries.

1. ParaView takes an array's last axis for x. For a field in `[x, y, z]` the picture would be mirrored, with depth along x. A curvilinear mesh would mend that with three more arrays. So the values are transposed as they are written.
2. That file differs from what `--out NAME.h5` writes. Had both that name, either export would have replaced the other's file unasked, and the XDMF would have shown garbage. It is `NAME.xdmf.h5`.
3. A `HyperSlab` for each frame passed ParaView's XDMF 2 reader. Its XDMF 3 reader printed "Skipping unrecognized array type" and gave an empty mesh. Each frame is now a virtual dataset, a view of the one array that takes no room. The test runs both readers.

Names are escaped as XML. XDMF splits a reference at its colon, so the dataset has a fixed name, and a file name with a colon is refused.
Debian's VTK has no XDMF reader, and the test's machine had no PyPI. `python3-paraview` has both readers, and takes 734 MB, so only CI installs it.

**SEG-Y** is `sbx-wave`'s writer, which now takes a `Gather` in place of its own problem. That is why the export has moved to `apps/`. `sbx-wave`'s files have the same bytes as before.
Where the delay field cannot hold the time step, the writer [adds a sample at time 0](segy-first-sample.md). It is true for a run from rest, and unknown for others, so the textual header says that it was not recorded.

## Not built

An HDF5 filter that keeps the store's compression, and several arrays in one file.
