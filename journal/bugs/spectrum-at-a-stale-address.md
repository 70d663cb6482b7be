# A temporary array was taken for a protected spectrum

Two models that tested 0.4 found it (`spectrum_refused_by_stale_address`, `spectrum_and_a_temporary`), in 0.3 too. A spectrum was protected through its Fft, the step transformed `s * symbol`, and a resume on other ranks ended with 64.

**Cause.** The FFT's argument was looked up among the addresses that the items had at the restore. The spectrum's boxed copy had been freed since, and the temporary lay there. Any followed array had the same fault.

**Fix.** Boxed copies are left out, and other fields are located anew. In the first 64 calls all ranks refuse together.

**Test.** `FieldOfASpectrumsSize.ThatHasMovedLeavesItsMemoryToASpectrum`, which needs no luck from the allocator.
