"""One node's output goes to a pipe that is not being read, as with a stalled ssh link or log
collector, and one of its two ranks logs a line a step. The pipe fills. That node is then killed
with SIGKILL, and the job finishes without it. Its ranks must have died with it. Today both live
on, one of them polling. With `control` the pipe is read.
"""
from nodes import *
import signal, threading

program = client(
    """
u = np.zeros((1, 8, 8)); out.with_name(f"pid{comm.rank}.{os.environ['SBX_INCARNATION']}").write_text(str(os.getpid()))
def after_step(n):
    time.sleep(0.01)
    if comm.rank == 2: print("x" * 300, file=sys.stderr)
with sbx.exit_on_error(), sbx.Run(comm, steps=600, compress="lossless", checkpoint_folder=out, checkpoint_every_steps=50, checkpoint_fingerprint="count", progress=False) as run:
    run.protect_field("u", u, (comm.size, 8, 8), ((comm.rank, 0, 0), u.shape))
    run.solve(lambda n: np.add(u, 1, out=u), lambda: float(np.sum(u * u)), after_step=after_step)
"""
)


class Piped(Job):
    def start(self, *machines):
        for i in machines:
            words = (
                SBX,
                "node",
                "--members",
                ",".join(self.members),
                "--self",
                self.members[i],
                "--store",
                work / f"s{i}",
                *self.words,
            )
            self.nodes[i] = subprocess.Popen(
                list(map(str, words)),
                stdout=subprocess.PIPE if i == 1 else open(work / "log", "a"),
                stderr=subprocess.STDOUT,
            )


job = Piped(3, 6, 0, *program, flags=["--timeout", 1])
pipe = job.nodes[1].stdout
if "control" in sys.argv:
    threading.Thread(target=pipe.read, daemon=True).start()
job.saved(300)
ranks = [os.pidfd_open(int(min(work.glob(f"pid{rank}.*")).read_text())) for rank in (2, 3)]
job.kill(1)
killed = time.monotonic()
code = job.end()
time.sleep(5)
alive = 0
for rank in ranks:
    try:
        signal.pidfd_send_signal(rank, 9)
        alive += 1
    except ProcessLookupError:
        pass
verdict(
    code == 0 and not alive,
    f"exit {code}; {alive} of the killed node's 2 ranks were alive {time.monotonic() - killed:.0f} s later",
)
