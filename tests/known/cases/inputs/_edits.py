"""A `step(n)` with a friction in some steps, whose declared input is edited between a stop and the resume."""
from _jobs import *

PROGRAM = '''
edited = "edited" in words
with sbx.exit_on_error(), open_run("shot", 300, compress="lossless") as run:
    wave = Wave(run)
    %s
    def step(n):
        wave.step(n)
        if 100 <= n < 110: wave.v -= friction(n) * np.tanh(wave.v / 0.01)
        if run.steps_done() == 150 and os.environ.pop("STOP", ""): stop()
    run.solve(step=step, energy=wave.energy)
    tell(wave.u)
'''


def try_edit(lines, ranks, **variables):
    """`lines` declare the input, and define `friction(n)`."""
    text = PROGRAM % "\n    ".join(lines.strip().splitlines())
    whole, job = Job("unbroken", text), Job("resumed", text)
    assert job.start(STOP="1", **variables) == 75
    code = job.start("edited", ranks=ranks, **variables)
    if code != 0:
        verdict(code == 64, f"exit code {code}: {job.last_line()}")
    assert whole.start("edited") == 0
    off = error(job.told(), whole.told())
    verdict(off < 1e-3, f"exit code 0, and the field is {off:.1%} off")
