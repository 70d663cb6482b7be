# Ghost cells

## The problem

A protected array had to be dense over its box. An array with ghost cells was refused, both whole and as a view. The checks read the state as dense spans in some 25 places, and so do the codecs.

## Options

| Option | Outcome |
| --- | --- |
| Save the ghosts too | Not built. Boxes would overlap, and other ranks have other ghosts |
| Strides in every check and codec | Not built. It touches all of them, and the dense path too |
| A lasting dense mirror | Not built. It doubles the state, and must be brought up to date around each call of the client |
| Pack the rows in place, and unpack them afterwards | Not built. It takes no memory, but one check takes a step while it holds an array |
| A dense copy of one item, for as long as it is worked on | Chosen. Real steps copy no interior, and a dense array is never copied |

Checksums go row by row, so a body may fill ghosts.

**A wrong guess.** The first version assumed that no check keeps such a span. The traces' listener did, so a run with ghosts and receivers wrote to freed memory. It now borrows each array in turn.
`ALossyRunHasTheBitsOfADenseOne` holds all checks to that: with NaN in its ghosts, a run must send the bytes and record the traces of a dense one.

## Stale ghosts

Many codes exchange ghosts at the end of a step, and read them in the next. After a restore those are wrong. Others never write theirs, as at a fixed wall.
Filling all ghosts with NaN would expose the first kind and break the second. So the first version left them alone. Stale ones are then hidden state, which the replay of a step refuses.

- That needs a test step. So a loop on `end_step` with a halo and a store must call `calibrate`, and a loop of tasks with no energy does so itself.
- Test steps leave their values in the ghosts, which a program may read after its run. A trial therefore puts the real ghosts back as it closes. It must not do so between its steps, or the replay would see nothing.

**That was not enough.** A model that tested the manual got three wrong answers with exit code 0: a body that fills ghosts for the step, a wide halo that is exchanged in every second step, and an image that reads old ghosts in some steps.
A replay sees none, since the replayed step does not change the ghosts that it reads.

Now, before each real step, a ghost that differs from its value at the start's first step becomes a NaN with a payload of sbx's. Walls stay. The payload is looked for in the first four steps, the last, at each save, and when the energy is NaN.
So a stale read shows in an unbroken run, and a NaN of the program's own is not taken for one. It costs a pass over the ghosts in each step.
Comparing their bits lost: the benchmark turns a wall's 0 into -0, which then became NaN. They are compared as numbers.

## A read that drops the NaN

`fmax(ghost, 0)` drops it. An image that was summed so in 30 steps came out as 0 in place of 30, with exit code 0 and no restart: sbx's own NaN made the wrong answer.

| Option | Outcome |
| --- | --- |
| One fixed fill before every step | Not built. A resumed run then equals an unbroken one, but both differ from the program without sbx |
| NaN and two infinities in turn | Not built. It misses a lone read, and a clamp |
| Each step twice, with two fills | Not built. It doubles every run with a halo |
| **Exact runs: leave ghosts alone, and save those that have changed** | Right by construction, unbroken or resumed on the same boxes. Exact steps lose their pass over the ghosts. By a count, a checkpoint grows by 8% at most for a width of 2 on 96 x 96 |
| The same for lossy runs | Not built. Lossless ghosts would be as large as the rounded interior, and ghosts that a body fills would make the real step another than the tested one |
| **Lossy runs: keep the NaN, and take one step with three fills** | A lossy step is linear and always the same, so one test covers all. It comes before a save or the end, if ghosts have changed in a new face, edge or corner |

The energy may be asked for by the clock, and may fill ghosts. So an exact run puts them back after it.

A resume's checks must have the ghosts that the first start's had. With the restored ones, a `step(n)` that reads the ghosts of its body was refused as another problem. So sbx's own loops are examined with the initial ghosts.
A loop on `end_step` may set its walls after the restore, so [it keeps those](bugs/ghosts-of-the-body-in-own-loop.md).

On other boxes the saved ghosts fit nowhere. Those within the grid become NaN, and so do those beyond a face at which any had changed. Four steps are then taken with three fills, and a difference
is refused before anything is saved. The old boxes still resume.

**Four steps were not enough.** Step 90 added `fmax` of a ghost that step 10 had filled to an image. After a resume at step 50 with a wider halo, the image was 0 in place of 11, with exit code 0.
No old rank had that cell, so nothing can restore it. Until that step the program is a sound one whose corners are never filled.

| Option | Outcome |
| --- | --- |
| Refuse if any NaN is left after four steps | Not built. A stencil that never fills its corners would end with 64 at the loss of a machine |
| Test all remaining steps at the resume | Only for a loop on `end_step`, which lends its step only in `calibrate`. Nothing is saved meanwhile. A step past the tested ones is refused, so that loop must give its last step |
| **Test each step before it is taken, while any NaN is left** | Chosen. It costs three test steps a step, and a copy of the state for every 32. With a body and no declared inputs, each step gets its own copy. A program that fills all ghosts pays for four steps |

The log tells a program that pays for longer how to stop it: it sets those ghosts to 0 after the restore. No new word is taken on trust, since sbx then has put nothing there.

The same test serves a lossy run that is extended by exact steps of another kind. A control found another: a run with no plan and no rounded array counted as lossy, and erased its ghosts for nothing.

## Reads outside the step

Output that took `fmax` of a stale ghost dropped sbx's NaN, and was wrong with exit code 0: after a resume on other boxes, and in any lossy run. So was code after the loop.

| Option | Outcome |
| --- | --- |
| Call the output with three fills | Not built. It writes files and sends messages, and a held loop's cannot be called at all |
| Fill lost ghosts from the neighbours' interiors | Not built. A stale ghost holds an older step, or whatever the program put there |
| Erase for the step, and put the old values back for the output | Not built. A step that adds or copies whole arrays changes ghosts that it never fills |
| Start over on other boxes | Not built. It is right, but a sound program loses all its steps with one machine |
| **Erase nothing until the program calls `no_stale_ghosts`** | Chosen. Without it a lossy run too saves its changed ghosts, so all code sees those of the plain program. A resume that lacks any is refused, and each start warns of that |

The tests of the step stay, with the call or without. Only the search for the NaN in real steps needs the call, since there is no NaN without it.

## Cost

`bench.languages.tasks` has a step of one pass over memory, which is the worst case. It takes 301 steps on 128^3 a rank, so most of its time is in the checks.
These are medians in ms a step, on a busy host, with the dense run from the same minutes.

| Version | Dense | With ghosts | Ratio |
| --- | --- | --- | --- |
| Every access copies (1361912e), in C++, C and Fortran | 17.8, 16.6, 18.1 | 26.1, 25.0, 28.6 | 1.46, 1.51, 1.58 |
| The same again, in C++ | 24.0 | 32.9 | 1.37 |
| Zeroing, scaling, noise and maxima work in place, in C++ | 16.0 | 20.1 | 1.26 |
| With the pass over the ghosts, on a quieter host | 7.1 | 9.0 | 1.26 |

With 20,001 steps on 8^3, ghosts added 0 to 5% before that pass, and 12% with it. With 4,001 steps on 48^3 they add 17 us to a step of 44, or 0.15 ns a cell. Those ghosts lie at both ends of every row, and the step is in the cache.

## Left out

`sbx::Fft` and `Derivatives` take dense arrays. Their first and last passes index rows by one stride, and their updates get offsets into a dense box.
A copy inside sbx would cost what the program's own does. With ghosts only along the slowest axis, the interior is dense as it lies.

## In full, as the manual had it at 3ea2fa0d

The manual now keeps only what a user needs. These are the finer rules and the figures that it left behind.

### Ghost cells

Give a `Field` or a `WavePair` a `halo` if its array has ghost cells or padding around its box. `values` is the whole array, and `box` is only its interior.

```cpp
run.protect(sbx::Field<float>{.name = "p", .values = p, .grid = grid, .box = box, .halo = {2, 2, 0}});   // on both sides of x and y
run.protect(sbx::Field<float>{.name = "q", .values = q, .grid = grid, .box = box, .halo = {{0, 0, 0}, {0, 0, 2}}});   // before, and after
```

A run resumes on other ranks and with other widths, and a body may fill ghosts.

- **Fill ghosts before you read them,** in every step, in the energy and in `sample`. Ghosts that never change, such as a wall's zeros, need no filling.
- An exact run leaves ghosts alone, and saves those that have changed. It gets them back on the same boxes and widths. On others they become NaN.
- A lossy run sets those that have changed to NaN before each step. So leave ghosts out of your own sums and files, or fill them first.
- A step that reads such a NaN is refused, at the next save at the latest. Test steps with other values in its place show a read that drops it, as `max` may.
- A loop on `end_step` with a store must call `calibrate`, which takes those test steps.
- `weights` and `c2_dt2` have no halo. An [input](../docs/inputs.md) is given whole. `keep` and `recall` take a halo too.
- Your own halo messages are not compressed. Plans, `sbx::Fft`, derivatives and series take dense arrays.
  Give them a copy of the interior, or the interior itself if only the slowest axis has ghosts.
- A save and the checks copy one item's interior at a time, and need that much more memory.
