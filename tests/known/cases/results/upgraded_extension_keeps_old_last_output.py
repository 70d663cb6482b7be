"""Release 0.5 has finished a run of its manual: output_steps(every, at=[1, steps]) and an image. The new release extends it.
It must get the unbroken run's image, or be refused (issue 56). Control: the new release ran both. Needs SBX_05_PREFIX, an install of 0.5."""
from _jobs import *

PROGRAM = '''
steps, image = int(words[0]), np.zeros(box.extent)
with sbx.exit_on_error(), open_run("run", steps, compress="off") as run:
    wave = Wave(run)
    run.protect_image("image", image, GRID, box)
    run.output_steps(every=20, at=[1, steps])
    run.solve(**wave.solver(after_step=lambda n: np.add(image, wave.u**2, out=image)))
    tell(image)
'''
whole, job = Job("whole", PROGRAM), Job("extended", PROGRAM)
assert whole.start(60) == 0 and job.start(30, prefix=PREFIX if control else os.environ["SBX_05_PREFIX"]) == 0
right_or_refused(job, whole.told(), 60)
