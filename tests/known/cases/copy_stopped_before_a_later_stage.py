"""A folder of two finished stages is copied. The copy has new archives, and is stopped in its first
stage. After the 75 the disks are wiped, and the same command should end.
With `control` the copy's archives begin as copies of the original's.
"""
import shutil

from starts import *

PROGRAM = """
os.environ["SBX_FOLDER"] = "copied"
with sbx.exit_on_error():
    for name, steps in ("a", int(words[1])), ("b", 4):
        with open_run(f"{words[0]}/{name}", steps, compress="off", checkpoint_archive=f"archive-{words[0]}/{name}") as run:
            u[:] = 0
            run.protect_field("u", u, *where); run.no_inputs(); run.independent()
            run.solve(**counter(u), after_step=lambda n: "stops" in words and os.kill(os.getpid(), signal.SIGUSR1))
"""
codes = [start(PROGRAM, "out", 4)[0]]
shutil.copytree(work / "out", work / "copy")
if control: shutil.copytree(work / "archive-out", work / "archive-copy")
codes.append(start(PROGRAM, "copy", 90, "stops")[0])
shutil.rmtree(work / "stores")
codes.append(start(PROGRAM, "copy", 90)[0])
verdict(codes == [0, 75, 0], f"exit codes {codes}")
