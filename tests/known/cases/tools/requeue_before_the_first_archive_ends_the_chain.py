"""docs/batch.md: after a lost node the job is requeued, and goes on from the archive.

As in examples/job.sbatch, the stores are local and --out and the archive are shared. The job is
killed while the second shot's first checkpoint is on its way to the archive, and is requeued on
other nodes. It must finish, since 64 ends the chain. The control is killed once that has arrived,
and so loses later checkpoints in the same way.
"""
from pathlib import Path

from _jobs import CONTROL, WORK, Job, shared_disk, verdict, wave


def count(event):
    logs = Path("disk0/store/runs").glob("shot_0002*/events.jsonl")
    return sum(log.read_text().count(f'"{event}"') for log in logs)


program = wave(shots=2, steps=1000, checkpoint_every_steps=100, archive=WORK / "out/archive")
job = Job("mpirun", [0, 1], program, **shared_disk("out/archive/shot_0002", 3e4))
job.until(lambda: count("checkpoint_archived" if CONTROL else "checkpoint_saved") > 0).kill()
figure = f"{count('checkpoint_saved')} saved and {count('checkpoint_archived')} archived"
code = Job("mpirun", [2, 3], program, SBX_HOLDER_WAIT_S="1").end().code
verdict(code == 0, f"with {figure}, the requeued job gives {code}")
