"""A misfit is summed between the steps, and its `load` adds. Its Bytes also note the time of day and
the process's page faults. The run is stopped, and the same command must finish it. With `control`
the page faults are left out.
"""
from starts import *

program = """
import mmap, resource
misfit = np.zeros(1)
def save():
    faults = 0 if control else resource.getrusage(resource.RUSAGE_SELF).ru_minflt
    return np.array([misfit[0], time.time(), faults]).tobytes()
def load(saved): misfit[...] += np.frombuffer(saved)[0]
def step(n): mmap.mmap(-1, 4096).write(b"x"); np.add(u, n == 0, out=u)
def after_step(n):
    misfit[...] += u.mean()
    if n == 40: stop()
with sbx.exit_on_error(), open_run(checkpoint_every_steps=20, checkpoint_fingerprint="shot") as run:
    run.protect_field("u", u, *where); run.protect_bytes("misfit", save, load)
    run.solve(step, lambda: float(np.sum(u * u)), after_step=after_step)
tell(comm.allreduce(misfit[0]))
"""
first, _ = start(program)
code, misfit = start(program)
verdict((first, code, misfit) == (75, 0, "200.0"), f"exit {first} and {code}; {misfit} for 200")
