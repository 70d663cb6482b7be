"""A job is running. Another solver is started on its folder and stores by mistake, and is rightly
refused. The first job must end with 0. With `control` there is no second start.
"""
from starts import *

PROGRAM = """
with sbx.exit_on_error(), open_run(checkpoint_every_steps=10, checkpoint_fingerprint="shot") as run:
    run.protect_field(words[0], u, *where)
    def after_step(n):
        time.sleep(0.04)
        if n == 35 and words[0] == "u":
            Path("waiting").touch()
            while not Path("go").exists(): time.sleep(0.05)
    run.solve(**counter(u), after_step=after_step)
"""
first = subprocess.Popen(command(PROGRAM, "u"), cwd=work)
while first.poll() is None and not (work / "waiting").exists():
    time.sleep(0.05)
second = None if control else start(PROGRAM, "pressure")[0]
(work / "go").touch()
verdict(
    first.wait() == 0, f"the second start exits with {second}, and the job with {first.returncode}"
)
