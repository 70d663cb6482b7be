"""A loop on `end_step` gets a NaN in its last step, so its last save fails. The job must not end
with 0, as it does not under `solve`. With `control` the state stays finite.
"""
from starts import *

PROGRAM = """
with sbx.exit_on_error(), open_run() as run:
    run.protect_field("u", u, *where)
    for n in range(run.restore(), 20):
        u += np.nan if n == 19 and not control else 1
        run.end_step()
    run.finish()
"""
code = start(PROGRAM)[0]
verdict((code == 0) == control, f"the job exits with {code}")
