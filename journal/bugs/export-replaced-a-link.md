# `export` replaced a link or a pipe

A model that tested 0.4 suspected it, and another reproduced it with a link.

**How it showed.** `sbx export --out LINK` put a file in the link's place and exited with 0. The link's target kept its old contents. The same code would replace a pipe or a device.

**Cause.** The finished draft was renamed to whatever name was given.

**Fix.** It is renamed to the file behind the links. A pipe or a device is filled from a draft in `TMPDIR`, since pieces are not written in order.

**Test.** `test_an_export_goes_through_a_link_and_into_a_pipe`.
