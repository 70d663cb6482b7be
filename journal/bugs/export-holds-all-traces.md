# An export takes six times the traces' memory

**Found by** a model tester: `export_of_traces_takes_six_times_their_memory`. That is over 110 GB for the lab's 20 GB.

**Cause.** It held every segment, a table of doubles, and for SEG-Y two copies of that.

**Fix.** Each piece is read once, and its samples go to a nameless file beside the output, trace after trace. The output is made from that in tiles of 8 MB. So the memory is about two pieces and a tile, whatever the number of ranks and saves. The script has two pieces in all, and takes 1.4 times their size.

To read all pieces again for each window would be quadratic. To write straight into `.npy` would take a write for each step of each rank.

**Cost.** 8 bytes of disk for each sample while it runs, written and read once.

**Test.** `test_an_export_holds_only_some_of_the_traces`, in `tests/series/test_export_formats.py`.
