"""A run has a fingerprint in its options, and its body writes a file in each step. Its folder is
copied at step 10 without the hidden `.sbx`, as by `cp -a out/* backup`, and the original goes on to
step 20. A start in the copy must be refused, or end with all 30 files. With `control` the copy has
its `.sbx`.
"""
import shutil

from starts import *

PROGRAM = """
with sbx.exit_on_error(), open_run(words[0], checkpoint_fingerprint="count") as run:
    run.protect_field("u", u, *where); run.no_inputs()
    run.solve(**counter(u), after_step=lambda n: Path(words[0], f"frame{n}").touch(), last_step=int(words[1]))
"""
assert start(PROGRAM, "out", 10)[0] == 0
shutil.copytree(work / "out", work / "backup", ignore=None if control else shutil.ignore_patterns(".*"))
assert start(PROGRAM, "out", 20)[0] == 0
code, frames = start(PROGRAM, "backup", 30)[0], len(list(work.glob("backup/frame*")))
verdict(code == 64 or (code, frames) == (0, 30), f"exit {code}, with {frames} of 30 files")
