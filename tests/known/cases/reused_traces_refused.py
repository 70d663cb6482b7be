"""Shots on `end_step` share one buffer of traces, in Bytes, and each overwrites every sample. All
finish. The program is then run for the last shot alone, and must give its traces. With `control`,
each shot clears the buffer first.
"""
from starts import start, verdict

PROGRAM = """
traces = np.zeros(100)
for shot in map(int, words[0]):
    u[...] = 0
    if control: traces[...] = 0
    step = lambda n: np.add(u, shot, out=u)
    with sbx.exit_on_error(), open_run(f"shot{shot}", compress="lossless") as run:
        run.protect_field("u", u, *where); protect_bytes(run, "traces", traces)
        first = run.restore()
        run.calibrate(step=step, energy=lambda: float(np.sum(u * u)), last_step=100)
        for n in range(first, 100):
            step(n); traces[n] = u.mean(); run.end_step()
        run.finish()
tell(traces.sum())
"""
results = start(PROGRAM, "12"), start(PROGRAM, "2")
verdict(results == ((0, "10100.0"),) * 2, results)
