"""A new output folder goes on from a finished run, and is killed before its first save. The folder
is then removed. No store of it must be left. With `control` the start is killed before `begin`.
"""
from starts import *

PROGRAM = """
def die(is_due):
    if is_due and words[0] == "new": comm.barrier(); os.kill(os.getpid(), signal.SIGKILL)
with sbx.exit_on_error(), open_run(words[0], checkpoint_fingerprint="shot") as run:
    run.protect_field("u", u, *where); die(control)
    run.solve(**counter(u), last_step=int(words[1]), after_step=lambda n: die(True))
"""
assert start(PROGRAM, "out", 20)[0] == 0
assert start(PROGRAM, "new", 40)[0] == 137
sh("rm", "-rf", "new")
assert start(PROGRAM, "next", 20)[0] == 0
left = list(work.glob("stores/*/runs/new*/checkpoints/*/*.manifest"))
verdict(not left, f"{len(left)} manifests of the killed start are left")
