"""A linear solver with a fingerprint declares its box's length in metres. Nothing is edited, and it resumes on 3 ranks.

Right: it goes on (C2). docs/inputs.md says that such an input at most asks for a fingerprint. Control: the same 2 ranks.
"""
from _jobs import *

PROGRAM = '''
with sbx.exit_on_error(), open_run("shot", 300, compress="lossless", checkpoint_fingerprint="shot 7") as run:
    wave = Wave(run)
    run.input("length", lambda: 20.0 * box.extent[0])
    def advance(amplitudes):
        wave.advance(amplitudes)
        if run.steps_done() == 150 and os.environ.pop("STOP", ""): stop()
    run.solve(**wave.solver(advance=advance))
'''
job = Job("resumed", PROGRAM)
assert job.start(STOP="1") == 75
code = job.start(ranks=2 if control else 3)
verdict(code == 0, f"exit code {code}: {job.last_line()}")
