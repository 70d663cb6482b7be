"""A `validated` lossy `step(n)` may take up to 200,000 steps, and leaves by `end_here` after 100.

Right: it starts at once, as in 0.5, which is what `validated` is for. This allows 2,000 calls of the step. Control: up to 200 steps.
"""
from _jobs import *

PROGRAM = '''
with sbx.exit_on_error(), open_run("shot", int(words[0]), compress="always", validated=True) as run:
    wave, calls = Wave(run), 0
    def step(n):
        global calls
        calls += 1
        if calls > 2000: os._exit(9)
        wave.step(n)
    run.solve(step=step, energy=wave.energy, after_step=lambda n: n == 100 and run.end_here() or None)
    tell(calls)
'''
job = Job("shot", PROGRAM)
code = job.start(200 if control else 200_000)
verdict(code == 0, f"{job.told()[0]} calls of the step" if code == 0 else "over 2,000 calls" if code == 9 else f"exit code {code}")
