# Rounding undid the correction of the mean

We found it while reviewing [the mean's fix](noise-moves-the-mean.md) on the star. Its tests were all in `double`.

**How it showed.** On 384 x 384 x 2 in `float`, with noise of 3e-6 of the result, the result's sum was 1.2e-6 of its norm. So much of the noise had
stayed in the mean. We did not run it on to a wrong trace.

**Cause.** The excess of the sum was divided among the values. Each one's share is the noise over the root of their number, which is under the last
digit of a `float` on any large grid. Most values rounded back to what they had been. The star, whole blocks and `backward` all did that, as 0.4 did.

**Fix.** What rounding loses at one value is taken off the next: `fft::lower`. The sum is now under 2e-7 of the norm.

**Test.** `Fft.KeepsFaintNoiseOutOfTheMeanInFloat`. **Cost.** Three more additions for each corrected value.
