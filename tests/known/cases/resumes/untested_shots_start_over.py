"""Three independent shots with no test steps have finished. The first gets a lower block_tolerance, and starts over.

The others have declared inputs and `independent`, so they must take no step (docs/resume.md). The control takes test steps.
"""
from _jobs import Job, control, verdict

TEXT = '''
taken = []
for shot in range(3):
    with sbx.exit_on_error(), open_run(f"shot{shot}", 20, compress="always", checkpoint_fingerprint=f"shot {shot}",
                                       block_tolerance=float(words[0]) if shot == 0 else 1e-3) as run:
        wave, real = Wave(run, at=(3 + shot, 4, 4)), []
        run.independent()
        if "True" not in words: run.no_test_steps()
        run.solve(after_step=real.append, **wave.solver())
    taken.append(len(real))
tell(taken)
'''
job = Job("survey", TEXT)
assert job.start(1e-2, control) == 0 and job.start(1e-3, control) == 0
taken = job.told()[:3].tolist()
verdict(taken == [20, 0, 0], f"the shots took {taken} steps")
