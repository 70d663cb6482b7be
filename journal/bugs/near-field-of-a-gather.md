# A trace depended on the other receivers, and writing a gather passed for a stall

Scripts: `one_receiver_changes_the_others` and `file_wavelet_stalls_the_gather`, found by a model that tested 0.5 (surveys).

**How it showed.** One more receiver, far away in air, changed the other traces by 2.7%. A shot of 96 delayed guns had 12 s of steps, and was restarted as stalled while it wrote its gather.

**Cause.** The near field's differences in time had one stride, from the slowest medium at any source or receiver. It interpolated a file's wavelet nine times for each row, with no sign of life.

**Fix.** Each pair of a source and a receiver has its own stride. A wavelet's value is worked out once for each step of a batch, and there is a sign of life every 64 rows or receivers.

**Found by a model that tested the fix** (gathers). With exact positions by default, 1,000 scattered sources and 2,000 receivers kept rank 0 busy for 135 s past a stop (`stop_unheard_while_near_field_is_summed`).
Each stencil is now worked out once, and a pair's two are convolved before they meet the kernels. Nothing is weighed for files that are there, and a stop is heeded every 2 s. In a lossy run the audit needs the weights first, and a stop still waits for that.

**Tests.** `test_a_trace_does_not_depend_on_the_other_receivers` and `NearField.GivesSignsOfLifeAsItAddsToALongGather`.
