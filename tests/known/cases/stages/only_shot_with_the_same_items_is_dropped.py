"""A later run must not mix two lists of earlier runs, also in a launcher's restart.

A last run sums a field that an earlier run with the same items and steps has corrected.
While it runs, the user drops that earlier run from the settings, for the next job.
Then a rank is killed. The job must be refused, or give the image of the old settings or of the new. The control does not kill.
"""
from _rig import CONTROL, Folder, judge_mixture

MAIN = """
with sbx.exit_on_error():
    fields = np.ones(X.shape)
    for name in given["shots"]:
        with open_run(name, 40) as run:
            string, image = String(run), np.zeros(X.shape)
            run.protect_image("image", image, GRID, BOX)
            run.solve(**string.calls)
        fields += string.u
    with open_run("stack", 40) as run:
        string, image = String(run), np.zeros(X.shape)
        run.protect_image("image", image, GRID, BOX)
        def after_step(n):
            image[...] += fields * string.u**2
            hold(run, n)
        run.solve(**string.calls, after_step=after_step)
report(image)
"""


def folder(name, *shots):
    return Folder(name, main=MAIN).settings(shots=shots)


job = folder("job", "a")
job.job(lambda: job.settings(shots=[]), kills=not CONTROL)
judge_mixture(job, folder("old", "a").job(), folder("new").job())
