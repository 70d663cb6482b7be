# With no fingerprint, an empty folder got another's result

A model that tested the operator's tools found these.

| Script | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| `reused_name_gets_old_image` | After `mv out old` and an edit to the imaging condition, the run took no step and gave the old image | Two empty fingerprints counted as equal, so the folder got a branch | A finished run with no fingerprint is not followed, if the mark is known to be gone |
| `new_folder_gets_image_from_archive` | The same in a new folder with the old archive | Only a folder with a run of its own asked whose the archive was | None: see below |
| `report_refused_for_reused_name` | Until the first save, the tools found two runs of one name | They went by the mark alone | Without a mark they go by the folder's claim |

**Tests.** `test_with_no_fingerprint_an_empty_folder_gets_no_earlier_result`, `test_the_tools_know_a_reused_name_s_run_before_its_first_save`.

**Cost.** A program with no fingerprint whose folder is removed takes its finished runs again.

**What failed.** At first such a run also started from step 0 beside the old archive, and left that alone. But nothing recorded this, so after its first save a restart met the archive's further
checkpoint and was refused (`reused_name_with_archive_cannot_resume`, found by a model that tested the fix). On wiped disks it took the old result after all (`disowned_archive_replaces_result`).
That part was undone. `test_an_emptied_folder_with_its_old_archive_can_resume` shows the regression.

**What was left,** until [such starts were refused](../marks-and-names.md). An unfinished run is still resumed (`empty_folder_resumes_unfinished_run`). Starting over would keep a job from ever ending if its folder is wiped between allocations,
and nothing tells the two apart. So is a run in turn, since its partner may be unfinished. And any folder that is given the old archive takes its result.

**A regression.** A model that tested the fix found `scratch_forward_folder_repeats_shots`: a survey that removes its forward folders repeated those runs, and so their finished readers.
A reader now keeps a digest of all that its input has stored, with its bounds, last state, `Bytes` and traces. It keeps its steps if those come out the same, bit for bit and on the same boxes.
That costs a checksum of each frame. The forward runs are still repeated. The test is `test_a_reader_keeps_its_result_if_the_frames_come_out_the_same`.
It also saw a removed backward folder get 64 once its frames were erased. Nothing tells such a folder from one that was removed to start over. The fix stays, since the old bug was a wrong answer with exit code 0.
