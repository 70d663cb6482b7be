"""A body overwrites one file, at one size. A copy takes that file at step 10, and `.sbx` after step 20.
It is then copied again without its times. A start there must be refused, or have the file of step 20.
With `control` the second copy keeps the times.
"""
import shutil

from starts import *

PROGRAM = """
def write(n):
    if comm.rank == 0: Path(words[0], "latest").write_text(str(n))
with sbx.exit_on_error(), open_run(words[0]) as run:
    run.protect_field("u", u, *where); run.no_inputs()
    run.solve(**counter(u), after_step=write, last_step=int(words[1]))
"""
for last_step, left_out in (10, ".sbx"), (20, "latest"):
    assert start(PROGRAM, "out", last_step)[0] == 0
    shutil.copytree(work / "out", work / "torn", dirs_exist_ok=True, ignore=shutil.ignore_patterns(left_out))
sh("cp", "-a" if control else "-r", "torn", "copy")
code, _ = start(PROGRAM, "copy", 20)
latest = (work / "copy/latest").read_text()
verdict(code == 64 or (code, latest) == (0, "20"), f"exit {code}; the copy's file is of step {latest}")
