# A run that erased the frames it had read could not be resumed

Script: `erasing_reader_never_resumes`. A model that tested 0.4 found it. 0.3 did not have it.

**How it showed.** A backward run erased the frames of its first 80 steps. After one killed rank it ended with 64 at every start, though every frame that it still needed was there.

**Cause.** The comparison takes steps that are long past. Only a run with no step left was forgiven if those met an erased frame.

**Fix.** Any resumed run is, on the same terms: a fingerprint, or the launcher's own restart. The steps that are left are exact, and fields with bounds of their own are saved losslessly.
The verdict on the earlier steps reads zeros for such frames, which are only sources to it.

**Test.** `test_a_run_goes_on_though_the_frames_that_its_past_steps_read_are_erased`.

**Cost.** Such a run loses its compression after a restart.
