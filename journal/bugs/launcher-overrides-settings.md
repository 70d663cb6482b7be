# A launcher overrode the user's and the site's settings

A model that tested 0.6 against real Slurm and Open MPI found five.

| Script | How it showed | Fix |
| --- | --- | --- |
| `supervise_drops_tuned_variables` | A file's `-x` lines were dropped: a wrong answer | [Copies of the variables](../variables-on-other-hosts.md) |
| `supervise_clashes_with_env_list` | `mpirun` refused to start | The same |
| `export_none_fails_a_finished_job` | A finished job ran five times, and gave 70 | The same, and `--export=ALL` in job.sbatch |
| `parameter_file_excludes_an_interface` | No job of several machines started | A node sets no parameter that a file has |
| `requeue_cancels_the_whole_array` | One task requeued all | job.sbatch names the task |

**Tests.** `test_launch_settings.py` and `test_launch_batch.py`.
