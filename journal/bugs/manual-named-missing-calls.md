# The manual named calls that had been taken out

A model found it while testing the work on surveys: `manual_names_missing_calls`. The changelog and the page on languages still gave the FFT by edges and the fused update.

**Cause.** [The speed work was taken out](../speed-work-taken-out.md) by folders, and those two pages have both kinds of work. **Fix.** Their lines were removed, and the script passes. No test was added. **Cost.** None.
