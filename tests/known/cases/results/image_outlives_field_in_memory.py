"""A later run weights its image by an earlier run's last field, which is still in memory. The user corrects the earlier source, and
removes that folder. "If a run starts over, so does every run that may have read it, by any route" (issue 56c).
Control: the earlier run also keeps and recalls that field."""
from _jobs import *

PROGRAM = '''
with sbx.exit_on_error():
    with open_run("first", 40, compress="off") as run:
        wave = Wave(run, at=(int(words[0]), 4, 4))
        run.solve(**wave.solver())
        if words[1] == "kept":
            run.keep("last", wave.u, GRID, box)
            run.recall("last", wave.u, GRID, box)
    with open_run("later", 40, compress="off") as run:
        echo, image = Wave(run, at=(8, 7, 2)), np.zeros(box.extent)
        run.protect_image("image", image, GRID, box)
        run.solve(**echo.solver(after_step=lambda n: np.add(image, wave.u * echo.u, out=image)))
    tell(image)
'''
route = "kept" if control else "memory"
whole, job = Job("whole", PROGRAM), Job("corrected", PROGRAM)
assert whole.start(6, route) == 0 and job.start(3, route) == 0
shutil.rmtree(job.folder / "out/first")
right_or_refused(job, whole.told(), 6, route)
