"""An older release has finished a forward run and a later one that sums its stream. The new release gives the command once. The
user then corrects the source, and removes the forward folder. The later run must start over or be refused (resume.md, C20).
Control: the new release ran the first job too. Needs SBX_05_PREFIX, an install of 0.5."""
from _jobs import *
from _stages import PROGRAM

whole, job = Job("whole", PROGRAM), Job("corrected", PROGRAM)
assert whole.start(6, 60, "image") == 0
assert job.start(3, 60, "image", prefix=PREFIX if control else os.environ["SBX_05_PREFIX"]) == 0
assert job.start(3, 60, "image") == 0
shutil.rmtree(job.folder / "out/forward")
right_or_refused(job, whole.told(), 6, 60, "image")
