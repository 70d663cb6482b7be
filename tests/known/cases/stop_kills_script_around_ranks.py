"""The ranks are started by a shell script without `exec`, and the batch system sends SIGTERM to
every process of the job. The job must stop with a checkpoint. With `control` the script says
`exec`.
"""
from starts import *

PROGRAM = """
with sbx.exit_on_error(), open_run(steps=900, checkpoint_fingerprint="shot") as run:
    run.protect_field("u", u, *where)
    def after_step(n):
        if n == 20 and words[0] == "first":
            Path(f"pids{comm.rank}").write_text(f"{os.getpid()} {os.environ['SCRIPT']}")
            comm.barrier(); Path("far").touch(); time.sleep(2)
    run.solve(**counter(u), after_step=after_step, before_steps=tell)
"""
(work / "rank.sh").write_text(f'cd {work}\nexport SCRIPT=$$\n{"exec " * control}"$@"\n')
program = client(PRELUDE.split("\n", 2)[2] + PROGRAM)
job = Job(2, 2, 0, "bash", work / "rank.sh", *program, "first")
job.until((work / "far").exists)
ranks = {int(pid) for file in work.glob("pids?") for pid in file.read_text().split()}
for pid in *ranks, *(node.pid for node in job.nodes.values()):
    os.kill(pid, 15)
code = job.end(limit_s=30)
Job(2, 2, 0, "bash", work / "rank.sh", *program, "again").end(limit_s=30)
step = int((work / "told").read_text())
verdict(step >= 20, f"stopped with {code} after step 20; given again, it went on from step {step}")
