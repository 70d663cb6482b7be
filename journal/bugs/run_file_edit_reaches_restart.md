# An edit to the run file reached a running job

A model that mended 0.3 named it. Scripts: `run_file_edit_reaches_restart`, `run_file_memory`.

**How it showed.** The run file was edited for the next job, and a rank was killed. The job ended with 0 after 2,000 steps of the 3,000 that it had been given.
Apart from that, a file of 63 MiB took over 2 GB to parse on every rank, and the run ended with 70 and advice on the grid.

**Cause.** Each start read the file, and each rank parsed all of it.

**Fix.** The first rank of each machine leaves the text in the launcher's scratch folder, which lasts as long as the job. A later start takes it from any rank that has it.
A second command within one start reads the file, since a script may write it for each stage. Only rank 0 parses the receivers, and running out of memory there is a refusal that names the file.

**A regression.** A model that tested the fix had a script write the file for each shot, and killed it between two (`restart_gets_last_shots_run_file`). The second shot got the first one's text, with exit code 0.
Once a command has finished in a job, or comes twice in a start, it now reads the file for the rest of that job.

**Options.** The store cannot hold the text, since the text says where the archive is. `--out` is on one machine only.

**Tests.** `test_a_restart_keeps_the_run_file_that_its_job_began_with` and the test after it. The memory has only its script, since a test would need 2 GB.

**What is left.** If every machine that read the file is replaced at once, or under `sbx supervise` no rank runs on its host, the file is read again. **Cost.** One copy of the text in `/dev/shm` on each machine.
