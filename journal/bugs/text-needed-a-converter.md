# A gather's text header was all zeros without gconv

**How it showed.** Where the C library has no IBM037 module, the 3,200 bytes were 0, with exit code 0. With no modules at all, a sound UTF-16 table was called damaged.

**Cause.** Nothing tested the result of `iconv_open`.

**Fix.** `sbx-wave` no longer uses iconv. EBCDIC is a table of 95 characters, and UTF-16 goes through a header of Boost.

**Tests.** `test_segyio_gives_the_times_of_the_samples` reads the header, and `Table.ReadsWhatASpreadsheetSaves` has both byte orders. Neither hides the modules, so neither failed before.
