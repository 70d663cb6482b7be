# Replacing a slow machine

## The problem

One machine's 10% packet loss made a run 15 times slower, and a failing link 70 times, while spares stood idle. After a
loss with no spare, steps stayed 69% slower though the machine had come back. The hard half is never to drop a healthy
machine. With one loud region, every rank waits over half of each step for the busiest link, and that link is fine.

## Telling slow from busy

Only the last option was built. The others fail on paper, for these reasons.

| Option | Why not |
| --- | --- |
| Blame the peer that ranks wait for | A loud machine looks the same. With pencils the delay spreads along a row and then the columns, so most ranks wait for an innocent one. Waits in the client's own MPI calls are not seen at all |
| Divide the wait by the bytes or the codec's work | It mends the first, but needs a model of each codec, and not the other two |
| The kernel's TCP counters | They say nothing of InfiniBand. Delayed acknowledgements make a healthy link look busy, and a saturated healthy link retransmits |
| A probe in the node, beside the ranks | It competes with them, so a loud machine's probe gets half a core and a full queue |
| Swap on suspicion, and see whether it helped | That drops healthy machines by design |
| Stop the solver, and give every machine the same work | Chosen. The field cannot affect it, it uses MPI's own network, and it needs nothing from the exchange |

The processor's test is a chain of dependent multiplications on every rank for 0.2 s. That follows the clock and the share of a core,
and so sees throttling, quotas and other tenants, while healthy generations differ little on it. It does not see slow memory.
For links, each machine streams to a partner on either side for 0.1 s, and is judged by the better of the two.

It costs half a second, so it runs when slow steps have lost ten times that, and otherwise every ten minutes.

## What went wrong

The first version missed 10% loss in the campaign: a run of 68 s ended without a verdict. Three causes were found by reading, and
mended together.

- A stream rides out loss, since only a lost last packet waits for the 200 ms timer. So small pings go first. With 24, one benchmark in seven saw no loss
  on one of its two paths; there are now 64.
- One miss reset the count of four, and a miss at the first benchmark made the slow pace the new normal. A miss now takes one off
  the count, and a slowdown of over 2 takes two clean benchmarks in a row.
- The policy's clock was the sum of the last agreed step time. With spiky steps a fast round is followed by a long one, so that clock ran
  several times slow. The ranks now agree on totals.

One further run of that scenario lost a node two seconds in, with no line in its log and none in the kernel's. Its cause was not found.
The scenario was then stopping and continuing that machine's processes for no reason, which it no longer does, and it now reports the nodes' exit codes.

Each test can mislead about the other. On a busy host a lossy machine once also read 3.1 times slow in its processors, and a machine throttled 20 times read
300 times slow in its link. So the parts are counted apart, and processors that are slow every time come first.

The first rule for "it pays" compared the latest step time with the best since the last clean benchmark. Noise alone made that a gain of
a few percent, which over a long run paid for a restart. The steps must now have slowed by a quarter.

## Who decides

The ranks do, since they know the step time, the steps left and the cost of their own start, and already agree on when to save. The node only
leaves an offer in their folder: how many machines stand by, and how few it will go down to. The membership protocol got one new
reason for a restart, and the slow machine is drained like [any sick one](sick-machines.md).

A signal from the node would have needed no library code. But it kills a run whose checkpoints are off, waits for the archive, and cannot be
told from the operator's own.

Taking a machine back is decided at a checkpoint, and pays if the busiest machine gets fewer ranks. It costs a second save a few steps later,
since the ranks agree on a stop in the background.

## Measured

All on one 32-core virtual machine that other work shared.

The benchmark's noise, from 140 runs on five healthy one-rank machines at a load of 65: one reading of 700 passed the processors' threshold
(2.67), and the links stayed within 2.25 uncapped and 1.31 at 100 MB/s. The links' threshold began at 4 and came down to 3 on that evidence.

`bench.slow_machine`, with the healthy and the sick run side by side:

| Load | Healthy | One machine 3 times slower from 120 s | Replaced after | It read as |
| --- | --- | --- | --- | --- |
| 25 to 100 | 511 s | 531 s | 40 s | 2.5 times slower |
| 20 to 50 | 296 s | 322 s | 27 s | 3.4 times slower |

The second run was meant to last ten minutes too, but the host had become quieter and the codec faster. The loss is a fixed 20 to 26 s, nearly all of it the wait to be sure.

Three later runs in namespaces throttled one of six machines 3 times, at the lowest priority on a shared host. It was replaced in two, at a cost of 21 and 32 s.
**In the other it was never named,** and the run took 169 s in place of about 100. The host's load was about 80, and the steps slowed only about 2 times.
Its readings may have stayed under the threshold of 2.3, but they are not logged, so the cause is not known.

## A fault in the first two seconds

Once lossy steps took 10 ms, the fault campaign's 10% packet loss from step 20 fell into the first window of 2 s. That window set
the healthy pace, so the steps never seemed slowed, and the job ended after 48 s with the machine never named. The first window now
ends after 8 steps. If a run's first steps are unusually quick, that costs one or two benchmarks of half a second.
