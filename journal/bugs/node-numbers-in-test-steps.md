# Node numbers arrived wrong in test steps

Found by a model that tested the clients of 0.6. Script: `node_numbers_arrive_wrong_in_test_steps`.

**How it showed.** A step sent its sources' node numbers as doubles, by a preloaded `MPI_Alltoall`. In the checks it got other ranks' numbers, and was about to write outside its array. That happened under `lossless` too.

**Cause.** Local steps replace each call by a copy, and rough steps and test noise change its values. All came before any test of what the call carries.

**Fix.** Under the preload library, a start first takes one step on two states, by MPI alone. A call that sends the same in both stays with MPI for good.
A step from rest would not do, since a `step(n)` may send its source through the field's own transposes.
A model that tested the first form found two faults. A loud source drowned the states' difference (`loud_source_ends_preloaded_compression`), so that now goes by the first result.
And a call that sent only zeros in that step was still taken (`node_numbers_of_a_short_source_arrive_wrong`).

**Test.** `test_node_numbers_arrive_whole_in_test_steps`.

**Cost.** Two exact steps in each start. Such calls are not compressed, and are real in the sweep too.

**What is left.** One call that holds both node numbers and values of the state is still taken over.
