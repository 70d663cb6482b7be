"""The ranks are started by a two-line shell script, which sets a variable and then runs the
solver. After 300 steps one active node gets SIGTERM. The job must stop with a checkpoint, so
the same command goes on from step 300 or later. Today only the shell gets the signal and dies,
the solver is killed unsaved, and every node still exits with 75. With `control` the script says
`exec`.
"""
from nodes import *
import signal

program = client(
    """
u = np.zeros((1, 8, 8))
def after_step(n):
    time.sleep(0.01)
    if n == 300: out.with_name("far").touch()
with sbx.exit_on_error(), sbx.Run(comm, steps=900, compress="lossless", checkpoint_folder=out, checkpoint_fingerprint="count", progress=False) as run:
    run.protect_field("u", u, (comm.size, 8, 8), ((comm.rank, 0, 0), u.shape))
    run.solve(lambda n: np.add(u, 1, out=u), lambda: float(np.sum(u * u)), after_step=after_step, before_steps=lambda n: out.with_name("from").write_text(str(n)))
"""
)
(work / "solver.sh").write_text(
    f'export OMP_NUM_THREADS=1\n{"exec " * ("control" in sys.argv)}"$@"\n'
)
job = Job(3, 3, 0, "bash", work / "solver.sh", *program)
job.until((work / "far").exists)
job.nodes[1].send_signal(signal.SIGTERM)
stopped = job.end()
job.start(*job.all)
again = job.end()
step = int((work / "from").read_text())
verdict(
    (stopped, again) == (75, 0) and step >= 300,
    f"stopped with {stopped} after step 300; given again, it went on from step {step}",
)
