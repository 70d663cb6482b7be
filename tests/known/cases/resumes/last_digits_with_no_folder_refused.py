"""An exact run with no folder declares its model. A saved run with an image follows, and is stopped.

At the resume the model has other last digits, as on another CPU. inputs.md says that this goes on. Control: the same digits.
"""
from _jobs import *

PROGRAM = '''
c2 = np.nextafter(C2, 1) if words[0] == "other" else C2
with sbx.exit_on_error(), sbx.Run(comm, steps=20, compress="off", progress=False) as run:
    first = Wave(run, c2=c2)
    run.solve(**first.solver())
with sbx.exit_on_error(), open_run("shot", 60, compress="off") as run:
    wave, image = Wave(run, c2=c2), np.zeros(box.extent)
    run.protect_image("image", image, GRID, box)
    def add(n):
        image[...] += first.u * wave.u
        if n == 30 and os.environ.get("STOP"): stop()
    run.solve(**wave.solver(after_step=add))
    tell(image.ravel())
'''
job = Job("broken", PROGRAM)
assert job.start("same", STOP="1") == 75
judge(job, Job("unbroken", PROGRAM), "same" if control else "other")
