# Series of fields

## The problem

After checkpoints, a seismic lab's largest write is the forward wavefield that migration reads backwards. With the release's
`keep`, 50 snapshots of 177 MB took 445 MB, could not be deleted, and also went through rank 0.

## Where the frames live

| Option | Verdict |
| --- | --- |
| Files of its own, one for each rank | Needs a shared file system to be read on other ranks, and a second fence, a second way to copy and a second commit |
| A kept set for each frame | A file for each rank and frame, and nothing can be coded across frames |
| **Kept sets of about 4 MiB a rank, and an index in the manifest** | Chosen. Copies, the fence, slow disks, the archive and other rank counts come free, and the manifest is the commit |

Since manifest format 3, a part's pieces are listed in a file of its own, and missing frames are kept: [saved-frames.md](saved-frames.md).

The index went into the manifest, and not into a `Bytes` item, so that a reader need not fetch rank 0's piece of the state. Only
manifests with series have format 2.

A restart does not read a series to check it, since it may be a thousand times the state. Nor does it refuse a checkpoint for lost frames:
with one copy, any dead machine would then end the job. Lost frames stay listed and fail when read, because a loop over `steps` would otherwise make a
wrong image in silence. Frames that a finished run erases stay listed for the same reason.

Appending an earlier step could have meant "rewind". But a program that appends frame 0 before its loop would then wipe the series at each restart.

## Prediction in time, or a transform

Not built, and why:

- The exchange's predictor works on reconstructed values, so it feeds rounding noise back, and costs over a bit for each live coefficient.
  At a ratio of 100 there are 0.3 bits a value in all.
- It also decodes only forwards. Leapfrog on the integer lattice can be run backwards, but has the same noise.

A transform along time has neither fault. Its cost is memory, so frames wait as spectra without their empty ends, and a cap closes the clip early.
Each tile takes the transform only if that lowers an estimate of its bits. All is orthonormal, so each frame's error is known without decoding. That
is why only the L2 norm has clips: a pointwise bound needs the raw frames to check against.

## What the image showed

The first version (a9a0e56) used the checkpoint codec's bricks and a dead zone of 0.7. On the first example it had a ratio of 252 against SZ3's 90, and
looked done. The picture of that image was mostly head waves, whose large smooth smear hid the error. With the usual Laplacian
filter, the error was a grid: the seams between bricks.

A NumPy model compared transforms at an image error of 1e-3. Its ratios use the entropy of rows of 128.

| Space | Time | Rounding up from | 2D, plain image | 2D, filtered | 3D, plain |
| --- | --- | --- | --- | --- | --- |
| Bricks of 64 (32 in 3D) | 48 | 0.6 | 201 | 54 | 96 |
| Lapped, 64 | 48 | 0.6 | 278 | 76 | |
| Lapped, 32 | 48 | 0.6 | 266 | 72 | 70 |
| Lapped, 32 | 48 | 0.5 | 264 | 71 | 156 |
| Lapped, 16 | 48 | 0.6 | 213 | 52 | 121 |
| Lapped, 32 | Lapped, 32 | 0.6 | 361 | 82 | |

The wrong guess was the dead zone. It wins in L2, but its error follows the signal, so it adds up in a correlation where noise averages out.

In the real codec, on the filtered 2D image and the unmuted 3D one:

| Change | 2D | 3D |
| --- | --- | --- |
| a9a0e56 | 74.5 | 290 (plain image) |
| Plain rounding | 80.9 | 353 |
| And lapped bricks | 107.7 | 232 |
| And rows of 64 (924c90a) | 120.0 | 240 |
| Rows of 32 instead | 128.5 | 240 |

Rows of 32 were 40% slower on dense data, in one noisy run, so 64 stays. Lapping loses on the unmuted 3D image. That image is mostly the spike at the source, and its bound
of 0.04 is one that nobody would store at, so the muted image was added as the 3D measure after this was seen. Both are in the manual.
The example and the 3D shot then got an offset taper, which made the picture a picture of the layers; the manual's figures are from after that.

## Left on the table

- Lapping in time too: 1.15 to 1.35 times in the model. Clips would then depend on each other across checkpoints.
- Coding each coefficient in the context of its neighbours: 1.25 to 1.7 times in the model, but not in vector code.
- Where a bound is tight and the spectrum full, clips gain little: 20.5 against 18.5 for single frames, at 1e-4 in the rough 3D shot.
- Quiet regions do not spend their share, so the true error is 0.3 to 0.9 of the bound. Even noise is what an image wants.
- Lapping was not tried on checkpoints, whose energy bound is proved brick by brick. Their size is as in the release.

## In full, as the manual had it at 3ea2fa0d

The manual now keeps only what a user needs. These are the finer rules and the figures that it left behind.

### Restarts and limits

- A restart has exactly the frames of its checkpoint. Appending a step again replaces it, and a second pass drops all after step 0.
- `append` is refused before `restore` and after the run's end.
- A store that has frames is refused if the series now has another norm, a tighter bound or a lower floor. A bound of 0 is the
  tightest, so a program that only reads must give the bound too. Stores of 0.2 accept any.
- Frames are stored in parts of about 4 MiB a rank. Each part adds about 20 bytes to every later manifest, and each frame 3.
- Erased frames free their space, a part at a time, once no checkpoint needs them. If they are erased after the run's end, a
  later start still lists them, and reading one fails. A `Run` whose step read them then resumes only by its fingerprint or under the same launcher, and goes on exactly.

### Series and steps

- In [test steps](../docs/accuracy.md#the-checks), `append`, `erase` and `Run::keep` do nothing, in any `Run`.
- A step that reads frames can be lossy only if their `Run` has finished. Otherwise a test step reads zeros, and the run is exact.
  Reading in `after_step`, or between calls of `Run::step`, has no such limit.
- A step that calls another `Run`'s `step` or `end_step` is refused, since a test step would move that run on.
- In a loop on `end_step`, you may append a step's frame, or `keep` its result, before or after that call. So its checkpoint is
  completed, and a requested stop comes, one step later. An array that you recall, change and keep again must be kept before it.
  A `Run` that is destroyed without `finish` gives up a checkpoint that is not yet complete.
- In that loop, sbx tells which step a result belongs to by whether the protected items have changed. A run that protects
  nothing must therefore store its results before `end_step`. If the next step changes none of their values, a restart may have that step's
  results too.

### When machines fail

If full disks would fail a save, frames give up the extra copy that they have by default, and sbx says so. The next start makes
it again where there is room.

Lost and damaged copies are [replaced during the run](../docs/checkpoints.md#failing-disks), and at a restart. A read that meets a damaged
copy takes another.

If none of the job's machines has a good copy, the frame is *missing*. Nothing is deleted, and the run goes on. When it reads
that frame, or reaches its end, it waits for the machines that once ran the job. `sbx node` then restarts it with any that
are idle or have come back. If none comes, the read or the end fails with exit code 64, and the last step stays saved. Give the
command again when the machines are back. A program that can do without the frames may erase them before its end.

### Reading without MPI

```python
stored = sbx.open("out")        # stores, as for sbx ls; also step= and folder=
u = stored["u"]                 # a series, or a protected or kept array
u.steps, u.shape                # frames are along the first axis
u.at(400), u[::-1, :, 20]       # NumPy arrays; only these frames and pieces are decoded
stored.traces()                 # [steps, receivers]
```

If a series has the name of a protected or a kept array, those are called `NAME.state` and `NAME.kept`. The same applies to
a kept array with the name of a protected one.

Stores with several runs need `folder`. Complex data comes back complex; in C++, that needs `is_complex` in the `Field` or
`SeriesOptions`. What 0.2 stored reads as pairs of reals.

C++ has `sbx::Reader`. `sbx export --item u` writes a whole series, or with `--frame` one step.

### Reverse-time migration

The migration example stores its forward wavefields so. The figures below are of two other migrations: five shots over a fault in 2D, and one in a rough 3D medium.
At an image error of 1e-3, with every fourth step stored:

| Codec | Faulted 2D: ratio | Written, MB/s | Rough 3D: ratio | Written, MB/s |
| --- | --- | --- | --- | --- |
| **sbx** | 113 | 860 | 55.7 | 867 |
| zfp | 19.0 | 344 | 21.7 | 392 |
| SZ3 | 28.5 | 94 | 22.2 | 170 |
| zfp, 48 frames at once | 36.9 | 402 | 19.7 | 468 |
| SZ3, 48 frames at once | 62.4 | 38 | crashes | |

The 3D image is muted down to 10 nodes below the source. Unmuted it is mostly the source's own spike, and sbx leads
SZ3 by only 1.6 times.

Each ratio is interpolated between two real bounds. The other codecs run through `hdf5plugin` in memory, and sbx syncs one
copy to disk. Speeds are medians of three runs at that bound, for one shot, on one core of a busy AMD EPYC. The worst were
up to 30% lower.

```sh
micromamba create -y -p /tmp/peers -c conda-forge python=3.11 hdf5plugin scipy
ln -s /usr/lib/python3/dist-packages/mpi4py /tmp/peers/lib/python3.11/site-packages
PYTHONPATH=build/python /tmp/peers/bin/python -m bench.series faulted_2d /tmp     # or rough_3d /tmp --mute 26
```
