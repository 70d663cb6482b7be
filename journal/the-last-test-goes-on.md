# The last test of the archives goes on

## The problem

Before a job gives 0, each machine reads the archive's copy of every piece that it holds. At full size one reading of a result takes 170 to 1,700 s, and a machine is lost every 210 s.
Each restart read all of it again at the run's end, and then began the test anew. A model tester showed that with `job_never_gives_0_while_machines_fail`.

## The design

- Each machine notes how far it has read each file, in its own store (`ReadNotes`). A piece's checksum is chained over its segments, so a note can end within a piece.
- A note counts only in the launcher's job that wrote it, and only while the file has the same size and times. A spare has none, and reads its own share.
- Each note is progress, so the launcher does not give up.
- A finished run that is only opened again lists its archive, and adds what is absent. It leaves the reading to the last test if the nodes will make that in any case, or if an earlier start of the job has read it.

So exit code 0 still means that this job has read every stored result from the archive, in its last test. A file that rots with no write after that reading is missed, as it was before.

| Option | Verdict |
| --- | --- |
| Trust the reading at each run's end, as a stop does for its own run | A survey's first shot may have ended days before |
| One note in the archive, as the run's end has | The test has no leader, and the archive may be full |
| Note only whole pieces | At 1 to 10 MB/s a machine, a piece of 435 MB can outlast a start |
| Let only one holder read each piece | It would save two thirds, but the machines would have to agree on who holds what |

## What it costs

One look at the times of each file, and about 70 bytes of notes for each, or for each 0.1 s of reading. A quicker test writes nothing.
In the script, where a rank dies whenever a start has read 60% of the archive, the job gives 0 after 3.8 readings (one run). It had not ended after twelve starts.

The ranks' test before a 75 keeps notes too. The nodes' own keeps none, since no restart follows it.
