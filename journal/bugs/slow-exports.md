# An export read each piece for each frame

**Found by** model testers: `export_rereads_a_part_for_each_frame` and `export_of_a_surface_movie_takes_100_times_too_long`.

**Cause.** The loop over frames was outside that over pieces, and each row had a seek and a write, even of four bytes.

**Fix.** The loops are swapped, and rows that are neighbours in the file are joined. The first script's reads fell from 2,334 MB to 1, and the second's time from 24 s or more to 0.3.

**Test.** `test_an_export_reads_each_piece_once`.
