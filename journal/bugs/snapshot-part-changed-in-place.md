# sbx-wave kept a snapshot whose part had been changed

A model read it in the code. To show it, one part was doubled in place and the command was given again. It ended with 0, and left that part as it was.

**Cause.** A whole file's receipt has its inode, size and time of change. Of a part, only the size was compared.

**Fix.** The list of parts has the same stamp for each. A list without stamps is written again, once.

**Test.** `test_only_results_that_are_missing_or_changed_are_written_again[in_parts]`.

**Cost.** Parts that are copied to another disk are written again, as whole files already were.
