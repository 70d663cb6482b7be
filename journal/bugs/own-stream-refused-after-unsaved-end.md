# A run was refused the stream of its own first try

Script: `own_stream_refused_after_unsaved_end`, found by a model that tested 0.5 (saves).

**How it showed.** A run was killed after its last step, with nothing saved. The next job started afresh on other machines, and gave 64: "this run did not write" the file.

**Cause.** The file was noted as a result at the last step, for programs that leave `finish` out.

**A fix that was undone.** A run with a store noted that only in `finish`, or as it was dropped after its last step. The script passed.
But a program that leaves `finish` out and calls `exit` does neither. A model that tested the fix (folders) wrote `whole_stream_replaced_after_exit`, in which another shot then replaced the whole file. That is worse than a refusal whose message gives a way on.
`test_a_whole_file_is_kept_though_its_program_left_finish_out` guards it.

**An idea that cannot work.** The note could keep the fingerprint until the run's end is saved, so that only the same problem may replace the file. But in that guard both runs have one fingerprint, and the file must stay. Only their lines differ.

**Left to try.** The new run could keep the old file while it compares its own lines with it, and be refused at the first that differs.
