# One machine's trouble ended the job as bad input

A model that tested 0.3 found it. Scripts: `spare_lacks_program`, `spare_without_model`, `full_disk_is_bad_input`,
`output_disk_read_only`.

**How it showed.** A spare without the program or the model, or a full or read-only `--out` on the first machine, ended all nodes
with 64, though the others could finish.

**Cause.** The code was chosen by the call that failed, and 64 was final wherever it came from.

**Fix.** If a job has made progress, and a start with new machines gives 64 before any more, the job goes on once without them.
That needs enough of the old machines, one with the newest pieces, and ranks that missed none. sbx-wave gives 70 for a disk that
is full or failing, or that turned read-only under a run.

**Test.** `Seats.ASpareThatLacksAnInputDoesNotEndTheJob`, `Seats.BadInputOnTheMachinesThatTheJobHasRunOnEndsIt`, and
`test_a_full_disk_is_the_machines_fault_and_no_bad_input`.

**Cost.** Input that went bad on all machines at the moment of a failure costs one more start.

At a job's first start 64 stays final. There the new machine may be the only one with the user's latest run file.
