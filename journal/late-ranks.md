# Late ranks and late messages

## The problem

On 2 x 2 pencils, a solver with one `sbx::Fft` operator for each axis could end 57,000 times over its tolerance, with exit
code 0, after one rank had paused. With no latency the checks usually met the fault first, and blamed the solver.

The modes that the columns return landed in the rows' array, on the values that they answer. That is safe only if an answer
cannot come before its question has left. Commit f995c29 stopped sending blocks that the columns do not read, and so removed the
question. For `d2/dy2` the columns had nothing to wait for, and their modes overwrote a late rank's rows before it had read them.

No test could see it: the protocols had seeded simulations, but the exchanges only ever ran on a quiet host.

## The options

| Option | Verdict |
| --- | --- |
| Send the unread blocks again | It undoes a gain of 1.8x for elastic solvers, and the safety still rests on an unstated dependency |
| Send one token value in their place | The same dependency, hidden better |
| Give returning modes a place of their own | Chosen. Nothing that arrives shares memory with anything that is read. It costs `20 / b` of a field |

## The test

`tests/delays` stands between sbx and MPI, through the profiling interface. It holds a quarter of the sends back for up to 3 ms,
in their order for each peer, and pauses ranks for up to 3 ms inside calls and 12 ms between them. A held send is a generalised request, and
its buffer is read only when it leaves. So a sender that reuses a buffer too soon is caught as well.

It takes five steps by every route, on pencils, slabs and crooked bricks, and demands the bits of the same steps with no delays:
with the codec's noise under `always`, with test noise under `auto` (where rows within a machine take another route), and raw.
One build goes directly and one through the relay. `SBX_DELAY_SEEDS=N` tries more seeds.

On 0.3 it fails at the first seed, for `d2/dy2` on pencils, in both builds. A first design hid messages from `MPI_Iprobe`. It was dropped
unbuilt: it cannot delay a receive that was posted ahead.

With the fix, 20 seeds of every route passed on two machines, and again on four through the relay: 4,320 delayed runs of five steps.

## In the engine of 0.3

When [the speed work was taken out](speed-work-taken-out.md), the same option was built again, in one line of `Shares::lay_out`: the modes of x
follow the last band in the rows' array, as those of y already did. The figures above are from the first fix. A model that tested 0.3
found the bug, and its script is `late_rank_by_axis`. With this fix it ends at 0.78 of the tolerance, still lossy.
