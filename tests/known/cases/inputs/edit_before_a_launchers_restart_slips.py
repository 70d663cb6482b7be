"""A job under `sbx supervise` reads its declared friction from a file. The file is edited for the next job, and then a rank is killed.

Right: a refusal, or the answer of one of the two problems (L1, and issue 56: "Always store and compare the declared inputs").
Control: the file is not edited.
"""
from _jobs import *

PROGRAM = '''
friction = float(Path("friction").read_text())
with sbx.exit_on_error(), open_run("shot", 300, compress="lossless", checkpoint_every_steps=50) as run:
    wave = Wave(run)
    run.input("friction", lambda: friction)
    def step(n):
        wave.step(n)
        if 100 <= n % 130 < 110: wave.v -= friction * np.tanh(wave.v / 0.01)
        if words and run.steps_done() == 170 and comm.rank == 0 and not Path("killed").exists():
            Path("killed").touch(), Path("friction").write_text(words[0]), kill()
        if run.steps_done() > 0: time.sleep(0.005)
    run.solve(step=step, energy=wave.energy)
    tell(wave.u)
'''
jobs = Job("old", PROGRAM), Job("new", PROGRAM), Job("restarted", PROGRAM)
for job, friction in zip(jobs, ["0.001", "0.003", "0.001"]):
    (job.folder / "friction").write_text(friction)
code = job.start("0.001" if control else "0.003", supervised=True)
if code != 0:
    verdict(code == 64 and not control, f"exit code {code}: {job.last_line()}")
assert jobs[0].start() == jobs[1].start() == 0
off = min(error(job.told(), whole.told()) for whole in jobs[:2])
verdict(off < 1e-3, f"exit code 0, and the field is {off:.1%} off the nearer problem's")
