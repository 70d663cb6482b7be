# An old failure of the archive failed `sbx verify`

A model read this in the code, and another reproduced it with the test below.

**How it showed.** The archive failed, a machine left, and the archive was mended. Whenever it lagged after that, `verify` said that the last copy had failed.

**Cause.** It was enough that any machine's log ended with `archive_failed`.

**Fix.** The try with the highest incarnation and step counts.

**Test.** `test_verify_goes_by_the_last_try_to_archive`. **Cost.** None.
