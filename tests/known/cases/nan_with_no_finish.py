"""A loop on `end_step` gets a NaN in its last step, and never calls `finish`. The job must not end with 0. With `control`
it calls `finish`.
"""
from starts import *

PROGRAM = """
with sbx.exit_on_error(), open_run() as run:
    run.protect_field("u", u, *where)
    for n in range(run.restore(), 20):
        u += np.nan if n == 19 else 1
        run.end_step()
    if control: run.finish()
"""
code = start(PROGRAM)[0]
verdict(code != 0, f"the job exits with {code}")
