"""A run on seven hosts has the default stores in a shared output folder, and is stopped. The next
job has four other hosts. No store is lost, so it must go on from the stop's checkpoint.
With `control` it has seven other hosts.
"""
from nodes import verdict
from starts import control, start

PROGRAM = """
del os.environ["SBX_STORE"]
os.environ.update(SBX_MACHINE=words[0][comm.rank], SBX_HOLDER_WAIT_S="1")
lo, hi = (14 * r // comm.size for r in (comm.rank, comm.rank + 1))
u, taken = np.zeros((hi - lo, 8, 8)), []
def after_step(n):
    taken.append(n); time.sleep(0.01)
    if n == 180 and words[1] == "stop": stop()
with sbx.exit_on_error(), open_run(steps=220, checkpoint_every_steps=100) as run:
    run.protect_field("u", u, (14, 8, 8), ((lo, 0, 0), u.shape))
    run.solve(**counter(u), after_step=after_step)
    tell(taken[0] - 1)
"""

assert start(PROGRAM, "abcdefg", "stop", ranks=7)[0] == 75
hosts = "tuvwxyz" if control else "wxyz"
code, told = start(PROGRAM, hosts, "go", ranks=len(hosts))
verdict(code == 0 and int(told) >= 180, f"exit code {code}; it went on from step {told or None}")
