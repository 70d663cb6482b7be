# Dealing the hubs' work by speed

> This [was removed](each-block-once.md) before any release. Its code is in commit 2e9b2913.

## The problem

With the star on 16 separate machines, the large box's step took 242 ms, of which a mean rank worked for 135. The slowest machine worked for
200 and the quickest for 87. The machines are virtual and share their hosts, and a slow one stayed slow for minutes. About a third of a rank's work is
as a hub, and any rank of the same row or column could do that instead.

## The design

Each rank times its own work and its hub work. After 24 uses all ranks gather those times, and `Balance` finds the shares at which all would end
together. `Deal` hands out the units by those shares, and the plans are made again under their old numbers, so the ledger's prices still hold.

| Choice | Why |
| --- | --- |
| A rank's speed comes from its own work, and not its hub work | A rank with no share has no hub work to time, and would never get any again |
| No share over 1.6 | A hub's link brings it whole blocks, and would else set the step |
| A new deal must promise 7%, and the wait for the next doubles, up to 400 uses | A piece that moves loses its history |
| Only under `auto` | Under any other setting, a run's bits must not depend on a timing. Exact steps do not take the star |

The three constants are first guesses. Loudness is not weighed by itself, but a loud rank takes longer to code, and so gets less.

## What it gained by itself

`box 7 7 7` by `"fft"`, at 25 MB/s a rank, from one build with the dealing switched on and off. Two sets of 16 machines ran the sides in opposite orders.

| | Even | Dealt |
| --- | --- | --- |
| Late steps' mean, ms | 198, 200 | **184, 187** |
| Their median | 193, 199 | **180, 181** |
| p99 over the median | 1.42, 1.28 | 1.62, 2.12 |
| Late bits a value | 0.99, 0.99 | 1.10, 1.11 |
| Mean of all 400 steps | 255, 244 | 260, 259 |

So it gains 7% on late steps, and **loses in a run as short as this, and in the p99.** The step of a deal takes about three times as long, and the next few send more.
These runs had four deals in 400 steps, one of them among the late steps; a long run has at most one in 400. While the box fills, the link sets the step, and there
uneven shares only load some links more. `Balance` does not know that. The slowest machine's work fell to 1.11 to 1.13 times the mean.

## A low timing of the link

In one run the steps went from 0.4 s to between 1.4 and 2.8 at the first deal, and stayed slow until step 192. Every rank waited, and the time followed the bytes, at
3.5 MB/s a rank. Some ranks had no share. Such a rank receives almost nothing, so only time paces it, at the link's measured speed, and many other machines were
starting while that was measured. That is our reading; the run did not log the speed. The pacer's time now follows the speed that the last exchange
reached, if that is higher (0837535).

We tested that by telling the pacer a sixth of the measured speed. On `box 4 4 4` all steps then took a mean of 101 ms before the change and 81 after it, against 70 with the true speed,
in one run each. That is the right sign, but not the factor of four. On the large box the two runs do not compare: the old pacer's first steps took 14 and 27 s, and it then stayed exact.
Those machines later proved sick in other runs, so the cause is not certain.

A second run in those minutes had bursts of steps of 3 to 12 s, of which the first began at a deal and others did not. We did not find their cause.

## Not tried

Moving the blocks' own boundaries, which would balance the other two thirds, needs the solver to give up its arrays. Dealing anew in every step would follow
quicker changes, but would need codecs without a history.

## In full, as the manual had it at 3ea2fa0d

The manual now keeps only what a user needs. These are the finer rules and the figures that it left behind.

### Fitted boxes

| | Ask for them with |
| --- | --- |
| C++ | `sbx::decompose(comm, grid, options, {.method = sbx::Method::fft, .fits_speeds = true})` |
| Python | `run.decompose(grid, "fft", "fitted")` |
| C, Fortran | `SBX_SHAPE_FITTED` |
| `sbx-wave` | Nothing, if its machines have the memory. `layout = "even"` turns them off |

- Any start may then get other boxes. So protect what lies on the grid as a field or an [image](../docs/images.md), and not as `Bytes`.
- A box may be 1.4 times as large as an even one. Leave memory for that. Exact steps, such as those of the checks, can take as much longer.
- The boxes are not in the order of the ranks.

`decompose` gives all machines the same work for 0.5 to 2 s. It sorts them into the mesh by their speed, and makes the slow rows and columns thin, if that should gain a tenth of a step:

```
the machines take 0.78 to 2.53 times the median's time. On blocks of 60 to 168 by 96 to 120 planes, the slowest should take 1.72 times
```

| Later | The boxes |
| --- | --- |
| The same call in that process | Are the same. Any other grid gets even ones |
| A restart of the job | Stay, and a spare takes the lost machine's. They change if the steps that are left pay for that twice over |
| Another job on those stores | Stay, unless others should gain a quarter. Other boxes need a new [certificate](../docs/accuracy.md) |

The last two rest on the file `seats` in `SBX_STORE`, which you may remove.

The boxes stay even if the communicator has only some of the job's ranks, if the machines' boxes form no straight rows and columns, or if a machine's block is under 30 planes thick.
So they do if a machine has under 262,144 cells, or if its cells times `options.steps` are under 1.7e9.

### Restarts for speed

If a minute of steps is left, the ranks time each machine's own work and transport over 4 s or 16 steps, five times in a row and then about once a minute. Each reading is an event `machines_timed`.
A wait in your own MPI call counts as work, and so hides a slow machine.

The job saves and starts again, losing no step, if all of this holds:

- In each of the last five readings, other cuts or spares would have gained a tenth of a step.
- That pays twice for the restart, within the steps that are left, and within 20 times as long as it has lasted.
- Each machine that is to leave takes 1.4 times the median's time, and is slow in a speed test too. One that only has more to do stays.

A restart that has not paid for itself by the next doubles that margin. After two such, the job makes no more.

With fitted boxes and empty stores, the speed test decides before the first step. `decompose` then throws `run_again`, which must end the program with 75.

A slow machine is not drained. It becomes a spare, and gets ranks again when no other spare is left. Several leave at one restart, but a quarter of the spares stay untried,
the machine of rank 0 stays, and so does one that has the last copy of a piece.
