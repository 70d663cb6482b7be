"""A stop signal comes, and a rank is killed before it has saved. Exit code 75 must mean that the
archive has the step. With `control` no rank is killed.
"""
from starts import *

PROGRAM = """
with sbx.exit_on_error(), open_run(checkpoint_archive="archive", checkpoint_fingerprint="shot") as run:
    run.protect_field("u", u, *where)
    def after_step(n):
        if n == 20:
            Path("waiting").touch()
            while not Path("go").exists(): time.sleep(0.05)
            if comm.rank == 1 and not control: os.kill(os.getpid(), signal.SIGKILL)
    run.solve(**counter(u), after_step=after_step)
"""
job = subprocess.Popen([SBX, "supervise", "--", *command(PROGRAM)], cwd=work)
while job.poll() is None and not (work / "waiting").exists():
    time.sleep(0.05)
job.terminate()
time.sleep(1.5)
(work / "go").touch()
code, count = job.wait(), len(list(work.glob("archive/**/*.manifest")))
verdict(code != 75 or count > 0, f"exit {code}, with {count} checkpoints in the archive")
