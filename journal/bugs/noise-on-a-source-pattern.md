# A source's pattern got noise at the price of one early step

Scripts: `source_pattern_gets_noise`, `preload_calls_learnt_anew`. A model that tested 0.3 found them.

**How it showed.** A step added `amplitude * smooth(pattern)`, where `smooth` went through sbx's FFT. The run ended 159 times over the
tolerance with exit code 0. Under the preload library, a source that fired in the first 40 steps cost the whole run its compression.

**Cause.** Every use was priced in step 37, with that step's amplitudes. Noise on the pattern is multiplied by the amplitude, which was
3e-4 of its peak there. The preload library learnt its script in that step too, and made new plans, with no price, once the source
had stopped.

**Fix.** `NoiseChecks` takes the typical step of an `advance` with all amplitudes at 0. A use that only a source makes heard then has
no price, and so gets no noise. Up to 8 such steps let the preload library learn the calls of a silent step.
The scripts end at 0.73 and 0.68 of the tolerance, and the second sends 8.9 times fewer bytes, where it had 1.1.

A `step(n)` cannot be silenced. There [the look](../ledger-against-real-steps.md) at its loudest step finds the error, and the run is exact.

**Test.** `Prices.GiveNoNoiseToWhatASourceMultiplies`.

**Cost.** The pattern's exchanges are exact: the first script sends 1.9 times fewer bytes, where its wrong run had 14.5. Smoothing the
pattern once, before the run, gives that back.
