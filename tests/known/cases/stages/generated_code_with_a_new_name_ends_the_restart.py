"""A launcher's restart needs no declaration, and a failure may cost time, but not the answer.

Each start generates its kernel and imports it. The generator names a temporary by its process, so the code differs, but not what it does.
Nobody edits anything. A rank is killed. The job must end with the right image. In the control the temporary has a fixed name.
"""
from _rig import CONTROL, Folder, distance, verdict

MAIN = f"""
if comm.rank == 0:
    name = "tmp" + str(0 if {CONTROL} else os.getpid())
    Path("kernel.py").write_text(f"def term(u):\\n    {{name}} = u**2\\n    return {{name}}\\n")
comm.Barrier()
import kernel
with sbx.exit_on_error(), open_run("image", 40) as run:
    string, image = String(run), np.zeros(X.shape)
    run.protect_image("image", image, GRID, BOX)
    def after_step(n):
        image[...] += kernel.term(string.u)
        hold(run, n)
    run.solve(**string.calls, after_step=after_step)
report(image)
"""
job = Folder("job", main=MAIN).job(lambda: None)
if job.code != 0:
    verdict(False, f"exit code {job.code}: {job.said()}")
error = distance(job.result, Folder("unbroken", main=MAIN).job().must().result)
verdict(job.was_held and error < 1e-9, f"exit code 0, and the image is {error:.1%} off")
