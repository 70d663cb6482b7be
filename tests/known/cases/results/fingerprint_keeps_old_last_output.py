"""A program of 0.5's manual: output_steps(every, at=[steps]), an image, and a fingerprint that names the shot. It is extended.
It must get the unbroken run's image, or be refused (issue 56). Control: no fingerprint."""
from _jobs import *

PROGRAM = '''
steps, image = int(words[0]), np.zeros(box.extent)
with sbx.exit_on_error(), open_run("run", steps, compress="off", checkpoint_fingerprint="model 3, shot 7" * int(words[1])) as run:
    wave = Wave(run)
    run.protect_image("image", image, GRID, box)
    run.output_steps(every=20, at=[1, steps])
    run.solve(**wave.solver(after_step=lambda n: np.add(image, wave.u**2, out=image)))
    tell(image)
'''
named = int(not control)
whole, job = Job("whole", PROGRAM), Job("extended", PROGRAM)
assert whole.start(60, named) == 0 and job.start(30, named) == 0
right_or_refused(job, whole.told(), 60, named)
