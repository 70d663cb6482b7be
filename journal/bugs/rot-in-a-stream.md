# A restart keeps the rot in a stream's file

**Found by** a model tester: `rot_in_a_stream_is_kept`. A sector turned to zeros between two starts, and the finished file had them, with exit code 0. 0.7 mended it.

**Cause.** A start that [goes on in the old file](restart-copies-a-stream.md) took its whole blocks on trust, by its time of change. A disk's own damage does not move that.

**Fix.** Before such a start marks the file as whole, it compares the blocks that it inherited with their noted sums. If one differs or cannot be read, it writes the restored parts again from the stores. The sums pass from start to start, so the last one covers all earlier ones.

| Option | Verdict |
| --- | --- |
| Read the blocks at each restart | A restart would again grow with the file |
| Write only the parts with a bad block | The index does not know the parts' offsets, and rot is rare |

**Cost.** The start that finishes the file, or repeats a finished run, reads the inherited bytes once, and makes one more collective call. Other starts do neither. That reading is not resumed after a fault. Until then, an unfinished file keeps its rot.

**Test.** `test_rot_is_mended_before_the_file_is_whole`, in `tests/stream/test_stream_restarts.py`. Its three cases failed without the fix.
