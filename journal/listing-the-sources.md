# Listing the sources at a restart

Written by a model. The code is `src/verify/source_watch`, and the tests are in `tests/run/source_list_test.cpp`.

## The problem

Each restart asked every rank for the amplitudes of every step. That showed that the stored steps had these sources, and that all ranks agree on the steps to come.
On 480 machines it took 6.8 s for 2,000 steps. With 16,384 sources, 50,000 steps and eight ranks a core it took 23.5 s on one host, and awaited 392 sums over all ranks to hear a stop.

## The design

The store has one sum for each step's amplitudes. A launcher's restart of a run with over 2,048 steps now does three things, if its step has the store's local signature.

| When | What every rank lists | If any rank's sum is not the store's to 1e-11 |
| --- | --- | --- |
| At the start | 128 stored steps, 128 more of those in which a source fired, and the next 16 | The whole list, as before |
| Three steps before it needs them | The next 16 steps. Their reduction runs in the background | The whole list, before that step is taken |
| Before the run ends, after its verdict | All steps, once | |

A user's resume, a finished run, and a run whose sources may come from another run's new results still list all steps at the start.

### Why it detects no less

- No step is taken until all ranks have shown the store's amplitudes for it, or else the whole list has passed. So a rank with a stale file, a value that is not finite and another count are refused before the step that has them. No such step is saved or given to `after_step`.
- An edit of stored steps that the sample misses changes no step of this start. The state is that of the problem which the job began with. The whole list refuses it before the run can end, and the store stays good.
- An edit of steps to come passes as it did, but only once all stored steps have been compared. So no run mixes an unseen edit with a new one.
- All ranks call `sources` for the same steps, so it may be collective.

What has changed is when a refusal comes: an edit of a few stored steps is refused at the end, and one rank's edit of a later step just before that step.
If `sources` no longer gives the sample that it gave at the start, the program itself has changed it during the run. Then the late list says nothing of the stored steps, and refuses nothing, as before.
