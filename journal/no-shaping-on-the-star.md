# No shaping is measured on the star

Written by a model. The code is one line of `Pricer::cost`.

## The problem

On 480 machines the first step came after 264 s. A profile gave 9 s of that to `find_shaping`, and 19 to `prove_shaping`.
They measure and prove how to shape noise in time, but [the star's codec shapes none](strip-codec.md). My own profiles had missed it, since a run of 400 steps is too short to shape.

The unused taps were not harmless. The first hundred steps or so got 0.39 to 1 of their allowance, to pay for errors that were never held back. The sum's limit allowed for those errors too, and the audit for fresh noise as loud as shaped noise is.

## The change

A use of one of the star's plans now gets no taps. Its checks are then those that every short run has had. The stored prices of earlier runs stay valid.

This is `bench.scaling box 2 2 2 --shots signed` for 700 steps, on four ranks at 25 MB/s. The counts repeat exactly. The host was too busy for the seconds to mean anything.

| | Before | Now |
| --- | --- | --- |
| Test steps before the first real one | 204 | 186 |
| Bytes sent by the steps, MB | 904 | 887 |
| The ledger's estimate | 9.84e-5 | 9.84e-5 |
| The audit's share of its limit | 0.70 | 0.74 |

The sum's limit is now tighter, so I looked for needless replays. Three runs of 3,000 steps on 96 x 64 x 64, two with a sponge, took 408, 521 and 350 test steps in all. An earlier commit of 0.7 took 419, 526 and 411, with shorter verdicts.
Seed 5 of [the long runs](fifty-thousand-steps-with-faults.md) has the change too.

By that profile the gain at full size is up to 28 s, and some of it also in a restart on other boxes. It has not been timed there.

## What is left of a first start

| On 480 machines | s | Why it stays |
| --- | --- | --- |
| Four steps by whole blocks | 36 | One is the floor. The others give the signature its bits, and the marks their allowance for round-off |
| Following an error, and the listener | 22 | Its length is what detects a rise |
| The amplitudes' tests and marks | 31 | |
| The rest of the signatures | 33 | |
