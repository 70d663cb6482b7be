# Jobs of many runs, written from the manual

The tests of surveys were written beside the mechanisms that they test. These jobs were written from the manual, the examples and the
public headers alone, by a model that had not read the library's code. They are in `tests/surveys`.

| Job | What it does | Laplacian by |
| --- | --- | --- |
| `survey` | Four shots with a folder each. It skips finished shots | Plans |
| `scratch` (C++, double) | Four shots in one folder, which it empties for each | `Derivatives`, edge modes |
| `migration` | A series, read by a backward `step(n)` whose image is a `Field` | `Fft` |
| `turns`, `turns_audited` | Two runs stepped in turn, with their product in `Bytes`; without and with `audit` | `Derivatives` and `Fft` |
| `inversion` | Two iterations. Traces are the adjoint source, and an image in `Bytes` gives the next model | Plans |
| `split` | Four shots on two split communicators | `Derivatives` |

Each run has 120 steps on 32 x 12 x 12 nodes and 2 to 4 ranks, with `compress = "always"`. Faint receivers, which read a difference of
0.5% of the field, bring second passes.

A *trial* is one seed. Its ranks send themselves up to four signals, SIGKILL or SIGUSR1, at once or up to 30 ms later. They do so at a
counted use of the Laplacian, which may be in a step, a check or a verdict, or between runs. Saves are due every 3 to 25 steps; no
fault is aimed at one. A third of the trials have wall-time limits, and plain `mpirun` may restart on other ranks. After the end the
command is given again: as it was, with a quarter of the tolerance, or with another model or wavelet. The last two may be refused, and
the old command must then still work.

A float64 NumPy solver judges the last state and the traces by the manual's limits. It gives a chained run the input that the run really had.
The manual bounds no image, so that limit is mine: 4 tolerances. No machine, disk or link fails here.

```sh
cmake --build build --target product scratch_survey
python3 -m tests.surveys.drive --build build --at-once 6 --seeds $(seq 0 107)
python3 -m tests.surveys.drive --build build --at-once 6 --seeds $(seq 200 217) --job turns_audited
```

## What it found

The first 105 trials ran before runs in turn were saved at one cut. 77 were right, and 3 were refused through my own bound of a series.

| Finding | Trials | Seeds | Now |
| --- | --- | --- | --- |
| `turns` gave a wrong image with exit code 0, at 2.7 to 260 times its limit. After a stop or a second pass the two runs resumed at different steps | 9 of 17 | 3, 9, 39 | Fixed by the one cut. The same seeds are right |
| A finished migration or inversion, given a lower tolerance, exits with 64. The forward run starts over and its traces move, so the backward run's "sources were not these". Only removing its store helps | 10 of 10 | 26, 44, 58 | Fixed: a run starts over when an earlier one has replaced its result |
| `scratch` under `sbx run` exits with 64 at its second shot. The emptied folder still gets its old store, since sbx cannot tell it from a folder that was lost with a disk | 6 of 6 | 13, 31 | Open, as in 0.3 |

| Then | Trials | Right | Refused: chain; `scratch` | Wrong, lost or hung |
| --- | --- | --- | --- | --- |
| With the one cut: `turns` on seeds 3, 9, ..., 105, and `turns_audited` | 36 | 36 | 0; 0 | 0 |
| The same code: seeds 300 to 335 and 400 to 453 | 90 | 76 | 9; 5 | 0 |
| With the chain's fix: its 19 refused seeds, and 3, 39, 40 and 62 | 23 | 23 | 0; not run | 0 |

The driver counts the open refusal as a failure, so seeds that leave 13 when divided by 18 fail. The sample in `ctest` has none of
them, and takes 37 s on two cores.

## Where the manual misled me

- It offers a `Field` for "a result, such as an image", and forbids changing protected arrays between steps. So an image of two runs
  in turn can only be `Bytes`. A `Field` needs a `step(n)` that reads a series. Neither page says so.
- It does not show `audit` for two runs in turn. I guessed `a.audit() & b.audit()`, which works.
- "To start over, use a new store, output folder and archive" did not tell me that deleting the folder is enough under `mpirun`, and
  not under `sbx run`.
- A lower `tolerance` starts a run over, but a lower bound of a series is refused. I had tied the bound to the tolerance, and two
  trials were refused before I fixed it at 1e-4. Only `series.md` says so; the table of changed settings does not.
- `sbx supervise` says "mpirun was killed by SIGKILL" when it was a rank that was killed.
- "Resuming from the checkpoint of step 240" appears in a run of 120 steps, after a second pass.
- `examples/migration.py` leaves `audit` out. The form with `Bytes`, `before_steps` and `audit` has to be put together from two pages.
