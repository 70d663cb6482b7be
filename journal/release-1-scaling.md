# How the first release scaled

This was the manual's page at 6c14728. Its commands are that commit's.

At 25 MB/s a rank, the default settings step 7 to 12 times faster than raw on 8 machines, and 4 to 10 times
on 128. Large ranks keep more of the gain than small ones. With 4,096 tiny ranks there is little or no gain.

`sbx-wave` has run with 4,096 ranks on 128 and on 1,000 machines, and finished through a destroyed machine,
a paused one and a cut-off group. [plan.md](../docs/plan.md) has the projection for 2 TB.

Figures are from one run, except where more are listed. [The method](#method) says what these machines
can and cannot show.

## Weak and strong scaling

![Median step against machines, raw and auto](release-1-scaling.png)

| Series | Machines, ranks | Grid | Raw | `auto` | Speed-up | Of that at 8 | Raw's link | Bits |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Long box, 3.3 million cells a rank | 8, 8 | 256 x 320 x 320 | 953 ms | 79 ms | 12.0 | | 96% | 2.0 |
| | 128, 128 | 4,096 x 320 x 320 | 1,076 | 110 | 9.7 | **81%** | 97% | 2.0 |
| Compact box, 3.3 million | 8, 8 | 400 x 256 x 256 | 948 | 78 | 12.2 | | 97% | 2.1 |
| | 32, 32 | 640 x 400 x 400 | 1,036 | 105 | 9.9 | 81% | 96% | 2.2 |
| | 128, 128 | 1,024 x 640 x 640 | 1,070 | 140 | 7.6 | **63%** | 97% | 3.0 |
| Compact box, 0.4 million | 8, 16 | 256 x 160 x 160 | 121 | 14.3 | 8.5 | | 95% | 2.0 |
| | 32, 64 | 400 x 256 x 256 | 150 | 26.0 | 5.8 | 68% | 84% | 2.1 |
| | 128, 256 | 640 x 400 x 400 | 145 | 35.9 | 4.0 | **48%** | 87% | 2.2 |
| Strong | 8, 16 | 640 x 400 x 400 | 1,870 | 178 | 10.5 | | 96% | 1.9 |
| | 32, 64 | | 528 | 64 | 8.3 | | 94% | 2.2 |
| | 128, 256 | | 142 | 34.6 | 4.1 | | 89% | 2.2 |

**The aim of keeping 80% from 8 to 128 machines is met only for the long box, and only just.**

| Series | What limits it at 128, judged from profiles of the small ranks and each rank's times |
| --- | --- |
| Long box | The slowest machine, which took up to twice the median's time to compute. A compressed step waits for it, and a raw one hides it behind the link |
| Compact, large ranks | That, and slabs of 8 planes, whose values take half as many bits again. The link is 71% busy |
| Compact, small ranks | The slowest machine, and messages. One slab a machine would send 254 a step, so the layout is square pencils, which code and send 1.8 times as many values |

The weak rows for 8 machines are medians over 4 to 8 separate groups, whose speed-ups ranged from 11.2 to 13.2
with large ranks and from 7.2 to 9.0 with small ones. Three more pairs with small ranks at 128 gave 4.0 to 4.1.

In the strong series, and in one more run of each size with small ranks, the final state was within 6.9e-5 of
raw's, for a limit of 8.9e-5. With large ranks only traces and energies were compared. In all, the traces were within
1.5e-5, the worst one within 1.5e-4, and the energy within 1e-7. Raw's traces had the bits of a run on one machine.

## Eight machines

`marmousi_closed` on 16 ranks, two to a machine. Raw and default runs took turns. Each default run is
the whole 3,000 steps, with a checkpoint every 500. Each raw run is the first 120, since a raw step sends the
same bytes whatever the field; they take 100 ms on the link.

| Pair | Mean step: raw | Default | Speed-up | Over the default's last quarter | 99th percentile: raw | Default |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 104.0 ms | 14.6 ms | 7.1 | 7.2 | 114 ms | 32 ms |
| 2 | 106.2 ms | 14.3 ms | 7.4 | 7.5 | 156 ms | 40 ms |
| 3 | 105.9 ms | 14.1 ms | 7.5 | 7.5 | 120 ms | 30 ms |

The default sent 19 times fewer bytes. Its peak memory, beyond what MPI takes at the start, was 1.3 to 1.4 times
raw's, with a snapshot that raw did not take. While stepping it was 1.8 to 1.9 times, with checkpoints that raw did not take.
In each pair its final state was within 2.0e-4 of a whole raw run's,
for a limit of 2.4e-4; its traces within 2.7e-5, and its energy within 2e-7. No rival was timed on separate machines.

### 488 MB a rank

960 x 800 x 640 on 8 ranks, one to a machine: 61 million cells a rank, as in the [projection](../docs/plan.md).
Raw ran on another 8 machines, without checkpoints.

| | Steps | Median step | Mean of all | Raw bytes over bytes sent | A rank's memory while stepping |
| --- | --- | --- | --- | --- | --- |
| Raw | 4 | 17.5 s | | 1 | 1.48 GB |
| Default | 200 | 1.77 s, in the last 50 | 2.60 s | 10.6, and 15.2 in the last 50 | 2.22 GB, with checkpoints |

That is 9.9 times faster at the end and 6.7 times over all. The first 30 steps took about 4 s each, while the
sources were sharp spots in an empty box. Against a raw run on one machine the final state was within 4.1e-5, for a limit of 6.3e-5.
The traces were within 8.8e-6, the worst one within 3.4e-3, and the energy within 1.1e-8.

### One array past 2^32 values

One rank held 1,700 x 1,600 x 1,600 floats: 4.35 billion values, or 17.4 GB. Every value was checked against a
bound of 1e-3. The field is a sum of smooth waves, so the ratios say little. Both ranks were on one busy host.

| | Time | Smaller by | Worst error |
| --- | --- | --- | --- |
| Sent to the other rank as one block | 14 s | 44 | 6.0e-4 |
| Saved, and restored by the other rank | 41 s | 82 | 3.8e-4 |

```sh
sbx run --machines 2 --ranks 2 --store STORES -- build/bin/large_array OUT 1700 1600 1600
```

## 4,096 ranks without faults

512 x 512 x 384, so a rank holds 24,576 cells. Its blocks have a few hundred values, and cost more to handle
than to send: raw's bytes need 8 to 16 ms on the link. **`auto` is no slower than raw here,** and gains little.

| Machines | Side | Mean step | Median step | The whole run | Raw bytes over bytes sent |
| --- | --- | --- | --- | --- | --- |
| 128 two-core, 400 steps, three pairs in turn | Raw | 164, 173, 177 ms | 155, 155, 162 ms | 76, 79, 81 s | 1 |
| | `auto` | 143, 156, 158 | 129, 144, 151 | 70, 74, 75 | 2.0 to 2.1 |
| | `always`, once | 238 | 232 | 106 | 3.9 |
| 1,000 one-core, 300 steps | Raw | 153 | 144 | 55 | 1 |
| | `auto` | 151 | 144 | 54 | 1.3 |
| | `always` | 158 | 158 | 55 | 4.0 |

- With 16 ranks to a core, the 128 machines are bound by their CPUs, and `auto` mostly chose the packed level. Over
  the last quarter its mean step was 0.95, 0.99 and 1.02 times raw's.
- The traces were within 1.2e-5 of raw's, and the worst within 1.2e-4. The states were not compared.
- Runs of 100 steps end before the waves reach the receivers, so the [audit](../docs/accuracy.md) makes them
  start over losslessly. They took 1.8 to 1.9 times as long as raw's.
- A snapshot of 4,096 ranks takes 13 s, since rank 0 fetches every piece.

## 4,096 ranks with faults

The same grid on 128 machines and 2 spares, with **the default timeouts**. It ran 600 steps with `always` and its
whole error budget, a checkpoint every 20 steps and a snapshot every 60. All 129 surviving nodes exited with 0, and
no healthy machine was declared dead.

| Fault | To the restored state | Resumed from the last save, of step | Machines after |
| --- | --- | --- | --- |
| One machine's disk slowed, then the machine destroyed during the save of step 100 | 16 s | 80 | 128 |
| One machine paused for 14 s | 16 s | 140 | 128 |
| 16 neighbours cut off for 24 s | 17 s | 160 | 113 |

The [history checker](../docs/fault-tests.md) read the whole record in 2 minutes, and found no violation.

| Promise | Checked | Worst |
| --- | --- | --- |
| 1. Saved | 31 saves. From the stores, 260,480 copies of the pieces of the last checkpoint and its snapshots | None lost |
| 2. Restart | 3 restores, each of the newest save and with its energy | |
| 3. Blocks | 238,168 by value at both ends: one in 500 of every seventh exchange | None over its bound |
| 4. Steps | 2,480 exchanges by rolling digests over 10, which is every window that any rank closed | All agree |
| 5. The run | 10 states, the energies and the traces, against a raw run on one machine | State 8.2e-4 and energy 6.7e-7, of 1e-3; traces 1.3e-4, of 2e-3 |

The destroyed machine's record was copied off as it was written. The record of blocks came to 0.9 GB.

```sh
export SBX_HISTORY=history SBX_HISTORY_WINDOW=10 SBX_HISTORY_VALUES=7 SBX_HISTORY_SAMPLE=500
python3 -m tests.faults.checker gathered --stores --run-file box.toml --outputs out raw-out
```

On 1,000 machines, a run of 1,400 steps came through the same three faults, with 64 cut off and no spares. Its events
and traces (3.1e-5) passed the checker. Its state, its stores and its digests before the first fault were not checked.

## Start-up and recovery

| Machines, ranks | `--timeout` | Launch to first step | Silent machine to next step |
| --- | --- | --- | --- |
| 8 two-core, 16 | 5 s | 1.1 s | 6.4 s |
| 128 one-core, 512 | 5 s | 2.8 s | 8.2, 8.2 and 8.6 s |
| 128 two-core, 4,096 | 5 s | 9.5 s | 16, 16 and 17 s |
| 1,000 one-core, 4,096 | 15 s | 8.9, 6.9, 8.6 and 6.9 s | About 23, 22 and 24 s |

The launch is that of the last node. At 1,000 machines no healthy one was declared dead in
four jobs, which took under 9 minutes. They ran with `--timeout 15 --wait 300`, because this network
can hold a first packet for seconds. **The defaults, 5 and 120 s, have not been tried above 130 machines.**

## Method

**The machines** are virtual, with two AMD EPYC cores and 8 GiB unless a row says one core. Their network is
tunnelled through their own cores, at about 0.1 ms a message and 1 to 2 ms a round trip, and processors differ by up to a
factor of 2. So the scaling series put one or two ranks on two cores, where the link and the codec set the pace and not
the tunnel. Each link is capped at 25 MB/s a rank; at 1,000 machines, at 100 MB/s a machine.

**The problem**, wherever a grid is given, is float32 in random rock. It is a periodic box at 1,500 to 4,500 m/s
with a source in every 48^3 cells, 32 receivers, and the error budget of 50,000 steps. In the scaling series `auto` ran 400 steps with a
checkpoint every 100, and its figure is the median of the last 100. Raw ran 6 to 40 steps on the same machines, in its own
layout. "Raw's link" is the share of its step that its bytes need, and "Bits" are for each value sent.

```sh
python3 -m bench.scaling box 640 400 400 > box.toml
sbx node --members @members --self $(hostname):7000 --ranks 256 --store STORE --secret-file secret \
         -- sbx-wave box.toml --out OUT --set checkpoint_every_steps=100
python3 -m bench.scaling plot docs/scaling.csv docs/images/scaling.png
```

**The builds** were commit `bd93bb0` for the pairs of 4,096 ranks, `4fa7507` for `marmousi_closed`, those from `4bfe46c` to `c0e543e` for the other runs on two-core
machines, and `12b686d` or earlier for one-core machines and the first row of start-up. All used Open MPI over TCP.

**Not measured:** a real interconnect, and more than 8 machines with ranks of 488 MB.
