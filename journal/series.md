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
