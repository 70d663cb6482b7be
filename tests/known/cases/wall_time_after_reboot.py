"""A job has `wall_time_limit_s` = 30. After 18 s the first node is killed and started again at
once, as a service manager would do, and it gets rank 0 again. The job must still save and exit
with 75 within 30 s of its start. Today the limit counts from that node's new start. With
`control` another node is restarted.
"""
from nodes import *

program = client(
    """
u = np.zeros((1, 8, 8))
with sbx.exit_on_error(), sbx.Run(comm, steps=100000, compress="lossless", checkpoint_folder=out, checkpoint_every_steps=200, checkpoint_fingerprint="count",
                                  wall_time_limit_s=30, progress=False) as run:
    run.protect_field("u", u, (comm.size, 8, 8), ((comm.rank, 0, 0), u.shape))
    run.solve(lambda n: np.add(u, 1, out=u), lambda: float(np.sum(u * u)), after_step=lambda n: time.sleep(0.01))
"""
)
began = time.monotonic()
job = Job(3, 3, 0, *program)
job.until(lambda: time.monotonic() > began + 18)
victim = 1 if "control" in sys.argv else 0
job.kill(victim)
job.start(victim)
code = job.end(limit_s=80)
took = time.monotonic() - began
verdict(code == 75 and took <= 30, f"exit {code} after {took:.0f} s, with a limit of 30 s")
