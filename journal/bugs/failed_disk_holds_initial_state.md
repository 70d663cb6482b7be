# One failed disk halted a second pass

A model that tested 0.3 found it. Script: `failed_disk_holds_initial_state`.

**How it showed.** One disk of four failed early in a run, and the saves went round it. The audit then asked for a second pass, and the job ended with 70.

**Cause.** The initial state waits on its machine's disk for the whole run, and had no other copy.

**Fix.** Before it leaves memory, each rank sends it to a rank of the next machine, which writes it to that disk (`Spares`). The ranks put the initial state back together.
One whose disk fails it gets all of it from its spare, and then holds it in memory. A segment is found by its checksum, so a damaged spare is never used.

| Option | Why not |
| --- | --- |
| Keep it in memory | A further copy of the state on every rank, against `memory_factor` |
| Keep the file open | It would pass the script, which renames the store, but no real failure |
| Spares of every parked state | The checks park dozens. Each is held for moments, and the last checkpoint stands in for it |
| Let the holder answer from a hook, so that reads need not be collective | The holder may by then be in the client's own MPI call |

**Test.** `test_it_outlasts_one_disk`, also with two ranks on the failed machine and one on the next. With both disks spoiled it still ends with 70.

**Cost.** If the initial state is not zero, each start of `solve` or `begin` sends it once, raw, and it takes twice the room. Each array that is put back takes one reduction.
A run from rest pays one reduction at its start. Time was not measured.

**What is left.** A disk that fails during [some test steps](disk-fails-during-a-look.md) may hold the only copy of a state. The run then halts and resumes from its last checkpoint, as if the machine had failed.
