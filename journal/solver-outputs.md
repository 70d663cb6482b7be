# Results that survive a restart

## The problem

The results are written on rank 0's machine, and that machine may be lost at any time, also after the
run has finished. A paused rank 0 may wake after it was replaced. And nothing on rank 0 may grow with
the grid.

## Traces and energies

- *Send each sample to rank 0, which appends to the file.* Not built: it puts a message on every step,
  the file is seen half written, and a restart must cut it back to the checkpoint, on a machine that
  may be gone.
- **Chosen: each rank keeps its own samples and energy shares,** and they are part of its checkpoint.
  They then belong to the restored state by construction. After a restart on other ranks they stay
  wherever they were loaded, and are put together once, at the end, 16 MB at a time. That step checks for
  a gap or a repeat.

The price is that each checkpoint stores all samples so far, and that no trace file exists before the end.

## Snapshots

In the checkpoint's bytes, every snapshot would be stored again by every save. `Run::keep` stores it
once, and later manifests refer to it. A start rewrites the snapshots of earlier starts at its end, not
at its beginning, so that recovery to the next step stays quick. It rewrites them even if the files
exist, since a file may come from steps that were later taken again with other noise.

## Fencing

Files are written in a staging folder and renamed into place; a later start removes the earlier
folders. The first idea was to sweep all other folders after the restore. But a start that pauses
just before its sweep would then remove its successor's folder. So a start lists the folders *before*
the restore, and removes only those, after it.

## Failing

A rank that fails cannot know whether the others did. It enters a non-blocking barrier for 1.5 s or a
little more. If all come, rank 0 prints the one message; otherwise the rank prints its own and aborts
the job. Nothing is unwound first, since MPI may still own the buffers.

## SEG-Y

With the offset field filled in, `segyio.open` could not find a sorting and refused the file unless told
to ignore its geometry. The field is now 0, and the coordinates give the offset. segyio 1.8.3 also swaps
neighbouring 16-bit samples when it *creates* a little-endian file, which first looked like a bug in our
reader.

## Snapshots that no machine can hold

Rank 0 already held only a few megabytes, but the whole snapshot crossed its link and landed on its disk: 69 GB
takes 12 minutes at 100 MB/s.

| Option | Result |
| --- | --- |
| All ranks write into one file | Needs a shared file system, and a replaced rank that wakes could still write in it |
| Leave it in the stores, for `sbx export` | The export is the same gather, later |
| **A file for each rank, and a list from rank 0** | Chosen above 16 GB. The parts' folder is named after the start, so it needs no fence; only the list does |

Below that size the file is now assembled in windows of 2 MB and written front to back. With bricks, writing each
rank's rows in place would have taken a system call for every few hundred bytes.

## A report for any client

We thought of having the library write `summary.json`, `energy.csv` and `traces.npy` for everyone. That would have
overwritten clients' own files of those names, and brought the folder's fence into the library. The events are
already on every machine, survive the loss of rank 0, and exist while the run is going. So the charts' points go
there, with each progress line.

## In full, as the manual had it at 3ea2fa0d

The manual now keeps only what a user needs. These are the finer rules and the figures that it left behind.

### The run file

```toml
grid = [192, 64, 96]                 # [x, y, z], z down
spacing_m = [20.0, 20.0, 20.0]
dt_s = 0.0013
steps = 1100
model = { kind = "basin" }           # or { file = "vp.npy" }
boundary = { kind = "sponge", width_cells = 12, g_max_per_s = 60.0 }
sources = [{ position_m = [1500.0, 640.0, 260.0], peak_hz = 10.0, delay_s = 0.15, amplitude = 1e9 }]
receivers_m = [[2000.0, 640.0, 260.0], [2500.0, 640.0, 260.0]]
```

It is TOML of at most 64 MiB. Rank 0 needs it, and some 35 times its size in memory, and a copy that another rank can read must have the same keys and values. The restarts of
`sbx node`, `run` and `supervise` use the file as the job first read it, while any machine that read it has ranks and until that command has finished once. Relative paths start at its folder. `--set`
takes a TOML value or bare text, such as `compress=off` or `boundary.width_cells=20`, and must be the
same on every rank. Bad input ends the run with exit code 64, before the store is opened.

These keys define the problem, so they cannot change on a resume.

| Key | Default | Meaning |
| --- | --- | --- |
| `grid`, `spacing_m` | required | 1 to 65,536 nodes along each axis. Node `i` lies at `i * spacing` |
| `dt_s` | required | Below `2 / (c_max * pi * sqrt(sum of spacing^-2))` |
| `precision` | `"float32"` | Or `"float64"` |
| `model`, `model_grid` | required, `grid` | See [models](../docs/models.md) |
| `boundary` | `{ kind = "periodic" }` | Or a sponge, which must leave an interior |
| `free_surface` | `false` | `u` is 0 at the top node; see surveys |
| `sources`, `receivers_m` | none | Ricker wavelets, and positions |
| `shots`, `receivers`, `wavelet` | none | [The same from files](../docs/surveys.md), with a run for each shot |
| `positions` | `"nearest"` | Each position moves to its nearest node; halfway, the even one. With a table of shots or receivers the default is `"exact"` |

These may change on a resume. If the stored steps are too lossy for them, the run starts over.

| Key | Default | Meaning |
| --- | --- | --- |
| `steps` | required | Up to 10,000,000, and no fewer than the store holds |
| `tolerance` | 1e-3 | [The whole run's error](../docs/accuracy.md) |
| `budget_steps` | `steps` | Spread the error over this many steps, so that the run can be extended |
| `compress` | `"auto"` | Or `"always"`, `"lossless"` or `"off"` |
| `block_bound`, `block_tolerance`, `time_budget_s`, `noise_share`, `fading_db` | | As in [the library's options](../docs/library.md#options) |
| `memory_factor` | 1.5 | Peak memory over that of an uncompressed run that saves checkpoints, not counting what idle ranks take. Compression takes some 3 MB a rank whatever it is, so ranks of under 30 MB can pass 1.1 |
| `checkpoint_every_s` | 600 | 0 is never. It defaults to 0 once the next key is given |
| `checkpoint_every_steps`, `checkpoint_tolerance`, `checkpoint_copies`, `archive`, `wall_time_limit_s` | | As for [checkpoints](../docs/checkpoints.md) |
| `snapshot_every_steps` | none | Write the whole state, losslessly, at these steps and at the last |
| `snapshot_bound` | none | Store the snapshots that `snapshot_every_steps` asks for, of `u` alone, as the [series](../docs/series.md) `u`, each within this relative L2 error; 0 is lossless. Only the last is also written as a file |
| `snapshot_file_limit_gb` | 16 | A larger snapshot is written in parts |
| `laplacian` | `"transposes"` | The same operator by [transposes or `"edges"`](../docs/derivatives.md), or by [a 3D `"fft"`](../docs/fft.md). `"fft_edges"` is that FFT with edge modes alone |
| `layout`, `message_cost_bytes` | `"auto"`, 8192 | Or `"slabs"` or `"pencils"`; see [boxes](../docs/derivatives.md#boxes). `"even"` is `"auto"` with no [fitted boxes](../docs/seating.md). Make x the longest axis |

### The equations

It solves `u_tt + 2 g u_t = c^2 laplacian(u) + s` from rest, on a periodic grid. The Laplacian is
`-|k|^2` in Fourier space, Nyquist modes included.

- Step `n` takes `s` at `t = n dt`. With `a = c^2 laplacian(u) + s`, it gives
  `u_next = u + ((1 - g dt) (u - u_previous) + dt^2 a) / (1 + g dt)`.
- A sponge of width `w` has `g = g_max * sum over axes of (max(w - min(i, n - 1 - i), 0) / w)^2`.
  An axis of one node is left out of this sum, and of the limit on `dt_s`.
- A source adds `amplitude * (1 - 2 q) exp(-q) / cell_volume` to `s`, with
  `q = (pi * peak_hz * (t - delay_s))^2`.
- With `v = (u - u_previous) / dt`, `m = (u + u_previous) / 2` and `A = -laplacian`, the energy is
  `cell_volume / 2 * sum(v^2 / c^2 + m A m - dt^2 / 4 * v A v)`. Leapfrog conserves it exactly.

In a periodic box, round-off is taken out of the field's mean every 128 steps. Subnormal numbers count
as zero, unless a source is so weak that they could matter. An overflow ends the run with code 64.

With `compress` off or lossless, traces and snapshots have the same bits on any ranks and after any
restarts, on CPUs with fused multiply-add.

### What a run writes

The files appear in `--out` on rank 0's machine, each whole or not at all. Rank 0 holds a few
megabytes of them at a time.

| File | Content |
| --- | --- |
| `traces.npy` | `[steps, receivers]`; row `n` is `u` after step `n` |
| `traces.sgy` | The same as SEG-Y revision 1 in IEEE floats, with the geometry in metres |
| `energy.csv` | `step,energy`, every 50 steps and at the last |
| `state_STEP.npy` | `[2, x, y, z]`: `u` and `u_previous` after STEP steps |
| `slice.npy` | `[2, x, z]`: the last `u`, and `c`, in the first source's plane, thinned to 512 nodes a side |
| `summary.json` | [Times, bytes, the error estimate and the verdict](../docs/formats/summary.md). It is written last |

**The folder with `summary.json` has the results.** A lossy run is [judged](../docs/accuracy.md#the-verdict) after its last
step, and only then are the traces, the last snapshot and the summary written. If the steps must be taken
again, the snapshots so far move to `superseded/`. Until the summary is there, the folder holds `UNFINISHED.txt`, which stays
on a machine that was lost. At the end every node says where the results are. Each machine that gets ranks moves
an earlier summary to `superseded/`. One that is down or idle while a finished run is extended keeps its summary, with the lower `steps`.

The results are also [in the checkpoints](../docs/formats/wave.md). If their machine is lost later, give the command
again: it writes them all, and takes no step. Traces and snapshots that are there and untouched are not written again, so a stop
or the wall-time limit may come in the middle: the job ends with 75, and the next goes on. An earlier summary, and snapshots that are not this
run's, move to `superseded/`. Other files are replaced. A run that is resumed with other snapshot keys has the new snapshots from then on.
A new `--out` on the same stores takes all the steps again if a snapshot that it asks for is missing, whichever release wrote them.

In `traces.sgy`, receiver `r` is crossline `r + 1` of inline 1. The format holds 32,767 samples at a
whole number of microseconds. Steps that do not fit are resampled with a Lanczos filter, traces end at
1,073 s, and float64 samples may be clipped. The run and the textual header say so.

### Large snapshots

Over `snapshot_file_limit_gb`, each rank writes its own box under `--out` on its own machine.
`state_STEP.json` then takes the place of `state_STEP.npy`. It gives the `grid`, and each part's
`machine`, `file`, `bytes` and `origin`. A part is a .npy file of `[2, x, y, z]`. Use only those that are listed.
