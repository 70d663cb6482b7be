"""From step 200 on, the rank on one of four machines blocks in every step, as on a hung mount. Its
node is well, and a spare is idle. The other ranks wait for that rank inside sbx's own exchange.
The failure follows one machine, so the spare must step in and the job finish. Today the same
four machines are seated five times, and the job ends with 70. With `control` that rank crashes
instead of hanging.
"""
from nodes import *

program = client(
    """
N = 8; own = N // comm.size; rows, columns = ((comm.rank * own, 0, 0), (own, N, N)), ((0, comm.rank * own, 0), (N, own, N))
u, lines = np.zeros((own, N, N)), np.zeros((N, own, N))
def after_step(n):
    time.sleep(0.005)
    if n >= 200 and os.environ["SBX_MACHINE"].endswith("7002"): os.abort() if sys.argv[2] == "crash" else time.sleep(1e6)
with sbx.exit_on_error(), sbx.Run(comm, steps=400, compress="lossless", checkpoint_folder=out, checkpoint_every_steps=50, checkpoint_fingerprint="count", progress=False) as run:
    there = run.plan_transpose(u.dtype, rows, columns); back = run.plan_reverse(there); run.protect_field("u", u, (N,) * 3, rows)
    def step(n): there.exchange(u, lines); back.exchange(lines + 1, u)
    run.solve(step, lambda: float(np.sum(u * u)), after_step=after_step)
assert (u == 400).all()
"""
)
job = Job(
    5,
    4,
    1,
    *program,
    "crash" if "control" in sys.argv else "hang",
    flags=["--timeout", 1, "--stall-timeout", 3],
)
code = job.end(limit_s=110)
starts = {line.split("starting")[1] for line in log() if "starting incarnation" in line}
verdict(
    code == 0,
    f"exit {code} after {len(starts)} restarts, {sum('without' in line for line in starts)} of them without the sick machine",
)
