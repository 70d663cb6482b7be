"""A long run takes turns with one short run after another. A stop comes as the first short run
finishes. The job exits with 75, so the next command must go on from that step.

With `control`, the stop comes in the middle of the second window.
"""
import sys

from nodes import Job, client, verdict, work

PROGRAM = client('''
WINDOW, stop_at = 100, int(sys.argv[2])


def counter(name, steps):
    run = sbx.Run(comm, steps=steps, compress="lossless", checkpoint_folder=out / name,
                  checkpoint_fingerprint=name, progress=False)
    u = np.zeros((1, 8, 8))
    run.protect_field("u", u, (comm.size, 8, 8), ((comm.rank, 0, 0), u.shape))
    run.begin(sources=lambda n: [1.0], advance=lambda a: np.add(u, a[0], out=u),
              energy=lambda: float(np.sum(u * u)))
    return run


def ask_for_a_stop(step):
    if step == stop_at and comm.rank == 0:
        os.kill(int((out.parent / "node").read_text()), signal.SIGTERM)
    if step == stop_at:
        time.sleep(1)


with sbx.exit_on_error(), counter("long", 2 * WINDOW) as long:
    if comm.rank == 0:
        (out.parent / "resumed").write_text(str(long.steps_done()))
    for window in range(long.steps_done() // WINDOW, 2):
        with counter(f"window{window}", WINDOW) as short:
            while short.steps_done() < WINDOW:
                long.step(), short.step()
                ask_for_a_stop(long.steps_done())
            short.finish()
    long.finish()
''')

stop_at = 150 if "control" in sys.argv else 100
job = Job(2, 2, 0, *PROGRAM, stop_at)
(work / "node").write_text(str(job.nodes[0].pid))
stopped = job.end(25)
finished = Job(2, 2, 0, *PROGRAM, -1).end(25)
resumed = int((work / "resumed").read_text())
verdict(
    (stopped, finished) == (75, 0) and resumed >= stop_at,
    f"stopped after step {stop_at} with {stopped}; the next command resumed at step {resumed}",
)
