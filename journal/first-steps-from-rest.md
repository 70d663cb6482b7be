# The first steps from rest

## The problem

On slow links the first 100 to 200 steps of a shot took about twice as long as late ones. We logged each piece's bytes in each step, for
288 x 96 x 192 on three slabs in a rough medium. With no cap, early steps took no longer than late ones, so subnormals are not the cause. Bytes are.

| Steps | kB a step | Why |
| --- | --- | --- |
| 1 to 12 | 790 to 1,910 | Cold histories, and a field that outgrows its noise |
| 20 to 90, between the peaks | 360 to 540 | The noise grows by up to 40% a step. Each new spacing rounded the whole history again, and taps were up to 32 steps old |
| Five peaks of three steps, from 56 to 134 | Up to 1,170 | The waves' octave changed, and that ended all history |
| After 250 | 262 | |

## What each change gains

These are one rank's mean kB a step, for 288 x 48 x 96. They are counts from single runs, whose errors were not measured.

| Change | Steps 1 to 199 | 1 to 15 | 16 to 89 | 90 to 199 | Late |
| --- | --- | --- | --- | --- | --- |
| None | 112.0 | 224 | 109.2 | 98.6 | 69.3 |
| Carry the history over to a new octave | 105.3 | 211 | 109.0 | 88.3 | 69.1 |
| Keep a spacing until its steps have lost 3 octaves in all | 111.1 | 245 | 103.3 | 98.2 | 69.4 |
| Fit taps again once their ranks have grown by a quarter | 106.2 | 220 | 100.1 | 94.7 | 69.3 |
| **All three** | **95.8** | 221 | 92.4 | 81.0 | 69.3 |
| With 6 octaves, and 15% of room after a fall | 99.9 | 243 | 97.5 | 82.0 | 69.5 |
| With that room alone | 95.9 | 221 | 92.5 | 81.2 | 69.5 |
| With that room, and a fit after a tenth | 95.0 | 219 | 91.4 | 80.4 | 69.5 |

"None" fits again at three times the ranks, which stands in for the old rule of two more bits. So early steps went from 1.62 to 1.38 times late ones' bytes.
No step was timed under a cap. The two changes below came after the table.

## What the tests found

- A spacing lagged for ten steps after a single rise of the noise, and left budget unspent. It now lags only while the wanted one grows.
- A piece three values wide changed its octave every 10 to 25 steps, for ever. The frequency was read from its empty places too, whose trackers follow the dither.
  Its test had passed by the luck of the step that it looked at. Only filled places now count.

## Left

The first 15 steps send three times a late one's bytes. Their noise is a share of the energy so far, which is next to nothing, and promise 5 holds at every step.

## With the cap on the bulk

One rank's kB a step, for `bench.scaling box 2 1 1` on two slabs, where late steps send 127. These are counts from single runs, whose errors were not measured.

| Design | Steps 1 to 200 | Over late steps |
| --- | --- | --- |
| No [cap](bits-of-the-star.md#the-floor-broke-the-promise) | 213 | 1.68 |
| The cap in every step | 260 | 2.05 |
| **From rest, only once the energy has lasted** | 214 | 1.67 |

The cap is promised for a filled box. A point source has much energy for its rms, so the cap was two to four times finer than the floor there.
On four machines at 25 MB/s, steps 2 to 200 of `box 2 2 1` took 31 and 33 ms, against late ones' 15 and 11. The traces' error was 1e-5.
Three looks of 0.8 s, each with an exact step, are 12 to 13 ms of that. Without them the early steps take 1.2 and 1.8 times as long as late ones.
Early steps could take far more noise, since the energy soon dwarfs their errors. That was not built: a run that ends early would no longer keep to its share of the budget.

## A test that compared two different steps

With these changes, `ends_as_the_source_fires` failed: the estimate at step 110 was 0.595 of the worst error, and had to be 0.6. But that error is of step 90, after which the energy outgrows it.
Runs that end at each tenth step up to 90, and at 110, all have an estimate 1 to 4% over their true error. Before the changes the ratio was 0.616, so the test had passed by luck.
It now holds the estimates at steps 90 and 110 to their own errors, within 0.8 to 1.25.
