"""A restart must not go on with an edited program that sums between steps.

The user edits a module for the next job, while this one has imported it and still builds its model, before its first run. Later a rank is killed.
The job must be refused, or give the image of the old module or of the new. The control does not kill.
"""
from _rig import CONTROL, Folder, judge_mixture

MAIN = """
import kernel
comm.Barrier()
if comm.rank == 0 and Path("next.py").exists():
    Path("next.py").rename("kernel.py")  # The user's editor.
comm.Barrier()
with sbx.exit_on_error(), open_run("image", 40) as run:
    string, image = String(run), np.zeros(X.shape)
    run.protect_image("image", image, GRID, BOX)
    def after_step(n):
        image[...] += kernel.GAIN * string.u**2
        hold(run, n)
    run.solve(**string.calls, after_step=after_step)
report(image)
"""


def folder(name, gain):
    return Folder(name, main=MAIN).write("kernel.py", f"GAIN = {gain}\n")


job = folder("job", 1).write("next.py", "GAIN = 2\n").job(lambda: None, kills=not CONTROL)
judge_mixture(job, folder("old", 1).job(), folder("new", 2).job())
