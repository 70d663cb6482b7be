# Received planes at one address were accepted

A model that tested 0.3 found it: `overlap_by_zero_stride`. The reverse of a layout that repeats a plane by a first stride of 0 was planned, and only the last plane arrived.

**Cause.** `overlap` visited one plane of such a block, so as not to queue them all, and never said that the others lie on it.

**Fix.** Several planes at one address are an overlap. The second stride had no such shortcut.

The shortcut existed for `exchange_large_test`, which received 2^32 values into one row. It now receives them at distinct addresses, which share their pages.

**Test.** `Chunks.PlanesAtOneAddressOverlap`. **Cost.** None.
