"""A copy of an output folder takes the frames at step 10, and `.sbx` only after step 20, as `cp` may
while the job runs. A start in that copy must be refused, or end with every frame. With `control` the
copy takes `.sbx` first.
"""
import shutil

from starts import *

PROGRAM = """
def write(n):
    if comm.rank == 0: Path(words[0], f"frame{n}").touch()
with sbx.exit_on_error(), open_run(words[0]) as run:
    run.protect_field("u", u, *where); run.no_inputs()
    run.solve(**counter(u), after_step=write, last_step=int(words[1]))
"""
for last_step, left_out in zip((10, 20), ("frame*", ".sbx") if control else (".sbx", "frame*")):
    assert start(PROGRAM, "out", last_step)[0] == 0
    shutil.copytree(work / "out", work / "copy", dirs_exist_ok=True, ignore=shutil.ignore_patterns(left_out))
code, _ = start(PROGRAM, "copy", 30)
frames = len(list(work.glob("copy/frame*")))
verdict(code == 64 or (code, frames) == (0, 30), f"exit {code}; the copy has {frames} frames of 30")
