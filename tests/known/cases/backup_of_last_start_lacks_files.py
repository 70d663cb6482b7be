"""A run's body writes a file in each step. Its folder is backed up at step 11, and the same start
goes on to step 20. The folder's files are lost, and the backup is put back in place, so that the
inodes stay. The next start must be refused, or end with all 30 files. With `control` a later start
takes the steps up to 20.
"""
import shutil

from starts import *

PROGRAM = """
import shutil
def write(n):
    if n == 10: run.save_next()
    if comm.rank == 0:
        Path(f"out/frame{n}").touch()
        if n == 11: shutil.copytree("out", "backup")
with sbx.exit_on_error(), open_run() as run:
    run.protect_field("u", u, *where); run.no_inputs()
    run.solve(**counter(u), after_step=write, last_step=int(words[0]))
"""
for last in (15, 20) if control else (20,):
    assert start(PROGRAM, last)[0] == 0
out, backup = work / "out", work / "backup"
for path in sorted(out.rglob("*"), reverse=True):
    if not (backup / path.relative_to(out)).exists():
        path.rmdir() if path.is_dir() else path.unlink()
shutil.copytree(backup, out, dirs_exist_ok=True)
code, frames = start(PROGRAM, 30)[0], len(list(out.glob("frame*")))
verdict(code == 64 or (code, frames) == (0, 30), f"exit {code}, with {frames} of 30 files")
