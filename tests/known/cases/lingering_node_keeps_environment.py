"""All nodes but one are killed, and the command is given again on their machines with another
environment. The node that lingers must not join with its old one. With `control` it is ended and
started again too.
"""
from starts import *

program = client(
    """
u = np.zeros((1, 8, 8))
settings = set(comm.allgather(os.environ["SHOT"]))
if comm.rank == 0: out.with_name("settings").write_text(" ".join(sorted(settings)))
with sbx.exit_on_error(), sbx.Run(comm, steps=200, checkpoint_folder=out, checkpoint_every_steps=20, checkpoint_fingerprint="count", progress=False) as run:
    run.protect_field("u", u, (comm.size, 8, 8), ((comm.rank, 0, 0), u.shape))
    run.solve(lambda n: np.add(u, 1, out=u), lambda: float(np.sum(u * u)), after_step=lambda n: time.sleep(0.01))
"""
)
os.environ["SHOT"] = "old"
job = Job(3, 3, 0, *program)
job.saved(20)
machines = job.all if control else (0, 1)
job.kill(*machines)
os.environ["SHOT"] = "new"
job.start(*machines)
code, settings = job.end(limit_s=40), (work / "settings").read_text()
verdict(settings != "new old", f"exit {code}; the last start's ranks had the settings: {settings}")
