# Each save walked the output folder, one file after another

**Found by** a model tester: `every_save_walks_the_output_folder`. With 20,000 files at 1 ms, a job with a limit of 20 s took 68.

**Cause.** A save looked up each file, its stream's note and its birth, in turn.

**Fix.** The notes come from the listing, and 64 lookups or listings go side by side. The job ended after 20 s.
Every file is still looked up at each save, since nothing else shows one that was overwritten in place. At 1 ms that is 5 s for 160,000 files, beside the save's copies.

**Test.** `OutputFiles.ASaveLooksThemUpSideBySide`.
