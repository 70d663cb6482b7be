"""A loop on end_step that is not linear ends at step 20 of 100. A source that begins at step 30 is
then made louder. It must go on. With `control` the first start ends at step 45, and the source
begins at 55.
"""
from starts import *

program = """
u += 1; end = 45 if control else 20
def step(n): u[...] += float(words[0]) * (n >= end + 10) - 0.1 * np.tanh(u)
with sbx.exit_on_error(), open_run(checkpoint_fingerprint="shot") as run:
    run.protect_field("u", u, *where)
    done = run.restore()
    run.calibrate(step, lambda: float(np.sum(u * u)), last_step=100)
    for n in range(done, 100 if done else end):
        step(n); run.end_step()
    run.finish()
"""
codes = [start(program, loudness)[0] for loudness in (1, 2)]
verdict(codes == [0, 0], f"exit codes {codes}")
