# Usual tables were misread or refused

Scripts: `one_column_wavelet_loses_decimals` and `usual_tables_refused`, found by a model that tested 0.5 (surveys). One that tested the fix (gathers) found `blank_cell_shifts_a_lone_column_wavelet`.

**How it showed.** A wavelet of one column, headed "Amplitude, bar", lost its decimals. NumPy's header and blank optional cells gave 64.

**Cause.** A comma was always tried first as the separator, the header's `#` counted as a column, and no cell could be blank.

**Fix.** A lone column is not split, and one that may be is refused, as is a blank within it. A `#` goes if the rows have no cell for it. A blank optional cell has its default, but a cell that a short row lacks is still refused.
So is a blank `shot` between two numbers, which a spreadsheet's merged cells give, and a row whose blank last cell hides a split `1,250`.

**Tests.** The three tests of `Table`, and `test_a_blank_shot_is_all_shots_unless_it_could_be_the_one_above`.
