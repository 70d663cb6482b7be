"""An older release has finished a lossy run with a body, a fingerprint and an archive. By resume.md a new folder repeats such a run
after the upgrade. It must do so, or be refused. Control: no archive. Needs SBX_05_PREFIX, an install of 0.4 or 0.5."""
from _jobs import *

PROGRAM = '''
image, taken = np.zeros(box.extent), []
os.environ["SBX_STORE"] = os.path.abspath(f"store{comm.rank % 2}")
more = dict(checkpoint_archive=os.path.abspath("archive")) if words[1] == "archive" else {}
with sbx.exit_on_error(), open_run(words[0], 60, compress="always", tolerance=1e-2, checkpoint_fingerprint="shot", **more) as run:
    wave = Wave(run)
    run.protect_image("image", image, GRID, box)
    run.solve(**wave.solver(after_step=lambda n: (np.add(image, wave.u**2, out=image), taken.append(n))))
    tell(len(taken))
'''
job, archive = Job("job", PROGRAM), "none" if control else "archive"
assert job.start("old", archive, prefix=os.environ["SBX_05_PREFIX"]) == 0
code = job.start("new", archive)
if code == 64 and not control:
    verdict(True, "refused")
assert code == 0
verdict(job.told()[0] == 60, f"exit code 0, and the new folder took {job.told()[0]} of 60 steps")
