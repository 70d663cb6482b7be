# Bytes that the store lacked began at the resumed step

A model that tested clients found `bytes_added_on_resume`. A sum was added to a program in protected `Bytes`, and the old folder was given. It had 53 terms of 200, with exit code 0.

**Cause.** Absent `Bytes` counted as empty ones, which sbx's own items need.

**Fix.** A client's item that the checkpoint lacks refuses the resume, as a field does, and rules out another folder's store. Stores of 0.3 and before are exempt: the manual's upgrades add items to such programs.

**Test.** `test_bytes_that_the_store_lacks_are_refused`.
