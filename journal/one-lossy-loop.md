# Only steps that sbx calls are lossy

## The problem

In 0.2 a client's own loop was lossy too. sbx took everything between two `end_step` calls for the step, and knew an exchange by
its place in that stretch. A loop that logged its energy through an FFT after `end_step` shifted every use by one, so noise
that was priced for pressures went to velocities: 63,000 times the tolerance, with exit code 0. An operator applied after the
last step was off by 43 times its norm. A private clock that the checks ran on was 33 times over.

The loop had also collected its own machinery: a gauge that foretold one report to learn its unit (100 lines), a watch on the
energy (150, and 60 of tests), listening for the first sound, and a ceiling from the traces so far.

## Options

| Option | Why not, or why |
| --- | --- |
| Add `begin_step` to the old loop | It shows where a step is, but sbx still cannot call the step later. So it could neither price a new order of uses nor give a verdict |
| Keep the callbacks of `calibrate` alive | Released programs pass lambdas whose captures are gone by then, and the loop's step need not be the callback's |
| **A call that takes one step** | The client holds the loop, and sbx holds the step. `solve` is four lines on top of it, so there is one loop to test |

The old loop compiles unchanged, and is exact. That costs its users the gain until they change five lines, and sbx tells them once.

## Details that needed a decision

- **A step's checkpoint waits for the next call.** Taken inside `step`, it would miss a frame that the client appends right after.
- **The client may not change the state between steps.** A digest of every value would cost two passes over the state, which we
  estimated at 5% of a fast step. So each step digests another sixteenth of it, in stripes of 2 kB. A change that repeats is found
  within 16 steps, and arrays under 32 kB are compared whole. A single small change can pass. If it adds a value, as a source does,
  it leaves the error as it was.
- **`audit` returns false, and `finish` throws.** With no store, a new process would be lossy again and fail again. So the loop that
  repeats itself in one process is the documented one.
- **`calibrate` still calls its step, if there is a store.** We considered making it empty. But it is what refuses a PML whose
  memory is not protected, and a store of another model, and both give wrong answers in an exact run too.

`run::Mode` now answers "is this step lossy, and if not, why?". Before, six functions did, one by an empty string, and a charge of
`DBL_MIN` told the ledger that a step had taken another route.
