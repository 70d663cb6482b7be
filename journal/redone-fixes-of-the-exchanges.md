# Four fixes of the exchanges, redone on the star

The star's engine was written beside 0.4, so some of 0.4's fixes had to be made again in it. A model that wrote neither version
read both, with each fix's journal entry. **It found no wrong answer.** This was a reading, with the tests named here, and no fault campaign.

| Fix | What was compared | Result |
| --- | --- | --- |
| [Late blocks go raw](bugs/time_budget_is_missed.md) | The encoder is dropped before anything is charged. A new strip encoder flags its payload as fresh and sends its spacing | Carried over. Only the block codec had a test, so `Strips.GoOnAfterAPayloadThatWasCodedTooLateToSend` is new |
| The local echo at release | Blocks are noted in `start`, `release` and `finish`, and a channel's in `send`, before any answer can land on them | Carried over |
| [Timing the link again](bugs/auto_stays_raw.md) | The policy is unchanged. A plan with 1.5 times the busy ranks takes the timing over, and each new reading also reaches the pacer | Carried over |
| [A mistyped `SBX_COMBINE`](bugs/mistyped-switches.md) | All ranks refuse it together | Carried over. As in 0.4, it is read only by a plan that crosses machines |

Two differences remain.

- Under `compress = "always"` the pacer keeps the first plan's timing, even if that was a gather. That can cost time, but no bits of the result.
- A local exchange that receives more than it sends now repeats its last block, where 0.4 took all in turn. The projections from rest use a local
  result only if all that was sent is 0, and then both give zeros. The other users of local steps were not traced.

## The strip codec

**The bound.** Each piece's declared bound comes from the errors that its own rounding made, summed in the same pass. The drawn errors of groups that went
by chance, the corrections' errors and both ends' round-off are added. The encoder does not decode. A cap on each value and a strict order are tested on every piece,
and a piece that fails, or holds NaN or Inf, goes packed, lossless or raw. `KeepTheirDeclaredBoundForAnyShapeAndSize` holds the bound against decoded values.

Nothing tied that bound to the field's rms: its ratio was tuned. [It now follows the rms](bits-of-the-star.md), though its floor is still tuned.

**The same bits.** Prediction is in 16-bit integers. The one step in `float`, which carries a history to a new spacing, is compiled without contraction,
and the fitted taps are sent. The test on every instruction set had two sizes of wave. It now has six, from faint groups to tails in two slices, and one with
too little memory. It passes on this x86 host's targets; ARM was not run.
