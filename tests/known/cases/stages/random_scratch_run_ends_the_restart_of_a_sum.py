"""A launcher's restart needs no declaration, and a failure may cost time, but not the answer.

Each start takes a self-test with a random model (seeded by the start's number) in a new scratch folder. A last run, which never reads it, sums an image.
A rank is killed in the middle of that run. The job must end with the right image. In the control the self-test is the same in each start.
"""
from _rig import CONTROL, Folder, distance, verdict

MAIN = f"""
start = os.environ["SBX_INCARNATION"]
with sbx.exit_on_error():
    with open_run("scratch" + start, 10) as run:
        test = String(run, stiffness=np.random.default_rng(1 if {CONTROL} else int(start)).uniform(0.1, 0.2))
        run.solve(**test.calls)
    with open_run("image", 40) as run:
        string, image = String(run), np.zeros(X.shape)
        run.protect_image("image", image, GRID, BOX)
        def after_step(n):
            image[...] += string.u**2
            hold(run, n)
        run.solve(**string.calls, after_step=after_step)
report(image)
"""
job = Folder("job", main=MAIN).job(lambda: None)
if job.code != 0:
    verdict(False, f"exit code {job.code}: {job.said()}")
error = distance(job.result, Folder("unbroken", main=MAIN).job().must().result)
verdict(job.was_held and error < 1e-9, f"exit code 0, and the image is {error:.1%} off")
