# Messages between machines

**The problem.** On separate machines the 3D FFT's step was three times what its cores needed, and its bytes explained little of that.
A profile showed 750 small packets a step, and cores that were idle or in the kernel for half of the time.

**The method.** sbx-wave ran `bench.scaling box 4 4 4` on 16 virtual machines with four Zen 5 cores and a rank on each, capped at
800 Mbit/s. Their network is a tunnel that runs on those same cores. The layout was 16 x 4, with each row within a machine, so only
the column's legs crossed the network. Figures are medians of late steps in single runs, in ms. Raw takes 406.

The same build gave 50 to 57 from one minute to the next, since the slowest machine changes. So small choices were
compared within one run, by switching every 5 to 15 steps. A scratch build logged each release, send, arrival and wait. The clocks were
aligned by the least delay each way. Those timelines found most of what follows; the profiles did not.

| Change, in order | `"fft"` | `"transposes"` |
| --- | --- | --- |
| 0.2 | 98 | 80 |
| 0.2, with its relay forced | 70 | |
| A gateway for each pair of machines | 77 | |
| Other wavenumbers for each column, and a sum in two hops | 70 | 57, with eager answers |
| Blocks in cosines | 64 | |
| All else, faster kernels included | 50 to 57 | 56 |
| The same with `SBX_COMBINE=0` | 73 | |

**The aim of 10 times raw is missed:** these are 7.1 to 8.2 and 7.3 times. At 53 and 56 ms the answers were checked: the traces erred by
8e-6 and 1.1e-5. The 99th of the last 100 steps was 1.3 to 1.45 times the median. A box that does not repeat takes 62 ms by FFT, at 1.6 bits
against 0.95; its answer was not checked.

## The relay

0.2 had one captain for a machine, fixed rounds, and a choice made once for a plan, by thresholds that left this job out.
Now each rank is the gateway to a quarter of the other machines, and each exchange is relayed if its own frames are small. So raw steps
stay direct. A machine sends about 55 messages a step in place of 480, and each takes 3 ms (7 at the 99th percentile).

- The gateway is the sum of the digits of `team xor other`. It needs no agreement, is the same from both ends, and spreads the strided
  machines of a pencil's column evenly. The plain sum or difference would put all of those on one rank. `teams_test` counts the
  connections at 4,096 ranks. It has not been timed at that size.
- Gateways count the last letter of each pair of ranks, not chunks, since pairing two plans cuts the chunks again.
- A shared-memory window would save the hop to the gateway. It was not built: freeing a window is collective, so an exception could not do it.
- At first the new relay was no faster than the old one forced. Messages had stopped being the limit.

| A parcel leaves at | 8 KB | 24 KiB | 48 KiB, the most under MPI's eager limit |
| --- | --- | --- | --- |
| `"fft"` | 54.6 | 53.2 | 53.8 |
| `"transposes"` | 63.6 | 57.7 | 57.7 |

## Four machines received nearly all the bytes

Messages to 4 of the 16 machines took 18 ms, and to the others 3. The box repeats four times, so only every fourth `ky` is loud, and
those were dealt to the same four hands.

| | Step | Bits |
| --- | --- | --- |
| Hands as they were | 77 | 1.07 |
| Each deal starts one hand later (6df3cd1) | 85 | 2.27 |
| Each column of the mesh starts two hands later, with the faster sum | 70 | 1.06 |

The obvious fix lost, because it mixes loud and silent lines in the codec's groups. That also shows how much a repeating box
flatters the FFT. One rank of each machine still gets the loud hand, and does most of its decoding. Only such a box has that, so it stays.

## Sums and the link's timer

Open MPI's non-blocking sum is a binary tree, up and down. The FFT waited 5 to 10 ms for it in every step. `comm::Sum` has two network
hops, and the wait is now 0 to 3 ms, and none on the slowest machine.

The steps at which the link could be timed were the slowest, at up to 190 ms. Spreading its parts over several steps would not do, since without a barrier the ranks'
skew is larger than the signal. So a train of messages now runs in the background, and can only prove that the link is still slow. If it does
not, the link is timed as before. In 550 steps only the first timing blocked. Nobody has yet watched a link become faster under it on these machines.

## Waits

| Tried | Result |
| --- | --- |
| Naps after 0.1 ms in place of 2 | 57.2 to 53.2, 59.3 to 57.7, and 55.7 to 55.9 in three runs. Kept, for a while after each long wait |
| The same while MPI copies raw chunks | 15% slower on one machine, since those copies do not show in a poll. Hence `note_copying` |
| Never napping | 77 against 68 |
| A core for each rank | 0 to 4% sooner. Left to the user, as a client may have threads |
| MPI's own yield off; ranks at idle priority; CUBIC in place of BBR | 68, 69 and 73, against 70 |
| Decoding only in waits (371e4ff) | No change in three runs, though a timeline had shown a late rank decoding amid its first stage. Taken out |

One comparison within a run was wrong: its switch reached only rank 0, and so showed that nothing mattered. It was caught because the cores
were no more idle with naps than without.

## Raw within a machine

Between `start` and `finish` MPI gets copies, since an exception may take the client's arrays away. A client that called `progress` there
was slower than with 0.2. Now a copy is made only for a peer that waits in `finish`, and only after 10 ms, unless this rank waits too.
These are a transpose and its return on four ranks, with five polls before each `finish`, in ms:

| Grid | 0.2 | Copies at once | Copies on need |
| --- | --- | --- | --- |
| 256 x 128 x 128 | 1.2 | 2.7 | 1.2 |
| 512 x 256 x 256 | 19 to 23 | 28 | 18 |

Copies on need with no patience were not fairly timed: that build had a bug that made it copy at once.

## What limits it now

The slowest machine's cores. It takes twice the fastest one's time to compute, and its slowest rank hardly waits. There the tunnel takes
about 10% of the four cores, and more with more bytes. In the ranks' own time on that machine, the FFT spends 11% on gathering points, 19% on butterflies,
19% in the codec, and 8% on copies, mostly within the machine. Real networks take less from the cores, and none has been tried.

## The relay on few machines

The relay at first took lossy exchanges on few machines too, where 0.2 sent them directly. Runs in turn could not judge that: on a host with a load of
20 to 110 on 32 cores, one setting took 3.7 to 7.1 ms a step. So both sides ran at once, on eight cores each, and swapped cores between pairs.
These are `sbx-wave` by transposes on the rig, in seconds for all steps. Errors were not checked, since the relay changes no frame.

| Machines x ranks on each | MB/s a rank | Steps | Relayed | Direct |
| --- | --- | --- | --- | --- |
| 4 x 2 | 25 | 200 | 6.0, 5.9, 5.8, 6.1, 5.9 | 5.0, 5.3, 5.3, 5.2, 5.7 |
| | 25 | 750 | 21.3, 23.9, 23.3 | 18.5, 23.4, 21.6 |
| | 200 | 300 | 4.6, 6.4, 6.3, 6.1, 5.3 | 4.1, 5.9, 5.4, 5.3, 5.5 |
| 2 x 4 | 25 | 200 | 2.0, 2.2, 2.6 | 2.2, 2.0, 2.7 |
| | 200 | 400 | 3.8, 5.2, 3.6 | 4.2, 5.4, 4.1 |

With two ranks a machine, direct messages won 12 of 13 pairs, by about 9%. They gain most early on, while frames are large. In the second half of the
200-step runs they were about 7% slower, but the longer runs did not show that. They also took about 30 MB less memory at 200 MB/s, where frames are packed
to only a third. With four ranks a machine the relay won 5 of 6 pairs.

So lossy frames now go directly where only two pairs of ranks would share a message, and a rank has at most three peers on other machines.
The rule for four ranks a machine is as it was. Two ranks on each of many machines were not timed, and are still relayed.

We first tried to count packed frames as a third of raw ones, and not a sixteenth. In two pairs that saved no time, and 7 to 14 MB.

## The rules as built

Blocks are halved into chunks of at most 131,072 values, and ordered so that each machine sends to a different one. Large frames go straight to the
receiver. Between machines a rank stays one window ahead of what it has received, which is 2 ms of the link plus the latency.

Small frames reach their gateway, and leave the far one, through MPI's shared memory. A parcel leaves the machine once it holds 24 KiB, or once nothing more is due for it.

| One leg of pencils | Connections that a rank uses, directly | Relayed |
| --- | --- | --- |
| 16 x 4 ranks, 4 on a machine: a column | 15 | 4 |
| 64 x 64 ranks, 4 on a machine: a row; a column | 60; 63 | 4; 16 |
| 64 x 64 ranks, 32 on a machine: a row; a column | 32; 63 | 1; 8 |

A rank with nothing to do yields its core for 2 ms, and then sleeps in naps of 50 microseconds. For 100 ms after such a wait it
starts to nap after 0.1 ms, which leaves the core to the kernel's network threads, unless MPI is copying raw chunks for it.
With four or more ranks to a core it naps at once.

Timing the link stops all ranks for a moment. It is done at the start, and when steps slow down by half. Compressed steps do
not show a link that has become faster, so about every 72 of them each machine sends the next an 8 ms train of messages, in the
background. The link is timed again only if most machines do not see their train take that long. A link of over
about 500 MB/s a machine gets no train, and is timed instead.

## In full, as the manual had it at 3ea2fa0d

The manual now keeps only what a user needs. These are the finer rules and the figures that it left behind.

### Messages and pacing

Coded blocks travel in MPI messages of at most 48 KiB, which blocks for the same rank share. `sbx::Fft` and `sbx::Derivatives` hold a small block
back while they have more to code and the link is busy, so that it shares its message even with other plans. A rank sends to other machines
about as fast as it receives from them, or as fast as sbx has measured the link to be, so a switch's queues stay short.

### The relay

A small block costs more as a message than as bytes. So the ranks of a machine form teams of up to eight, and all small blocks
between two teams share messages. With 64 x 64 pencils and 4 ranks a machine, a rank then uses 20 connections in place of 123.

An exchange is relayed if its mean block is at most 24 KiB, and at least two pairs of ranks would share a message. A lossy block counts as
a sixteenth of its raw size, or half of that in `sbx::Fft` and `sbx::Derivatives`. Two kinds go directly all the same: raw exchanges of over 2 MiB a rank,
and larger lossy blocks where only two pairs would share and a rank has at most three peers on other machines.
`SBX_COMBINE=1` relays every exchange, and `0` none.
