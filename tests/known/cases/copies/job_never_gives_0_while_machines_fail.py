"""A run ends however often it fails, so the last reading of its archive must go on.

At full size a reading of the result's 1.7 TB takes 170 to 1,700 s, and a machine is lost every
210 s. Here it takes 2 s, and a rank dies whenever a start has read 60% of it. Twelve such starts
have time to read it seven times, so the job must give 0.
With `control` no rank dies.
"""
import signal

from _rig import (CONTROL, HOME, Nodes, bytes_read_and_written, client, events, say, send,
                  shared_disk, verdict)

RANKS, STARTS, BYTES, READING_S = 3, 12, 2.5e6, 2
program = client('''
grid, box = (comm.size, 8, 512), ((comm.rank, 0, 0), (1, 8, 512))
u = np.random.default_rng(comm.rank).random(box[1])
with sbx.exit_on_error(), sbx.Run(comm, steps=32, compress="lossless", progress=False,
                                  checkpoint_folder="out", checkpoint_archive="archive",
                                  checkpoint_fingerprint="a") as run:
    run.protect_field("u", u, grid, box)
    run.no_inputs()
    run.solve(lambda n: np.negative(u, out=u), lambda: float(np.sum(u * u)),
              after_step=lambda n: run.keep(f"snapshot{n}", u + n, grid, box))
if comm.rank == 0:
    (home / "closed").touch()
''')


def readings():
    return bytes_read_and_written()[0] / BYTES


def starts():
    return len({event["incarnation"] for event in events("run_started")})


nodes = Nodes(RANKS, 0, program, env=shared_disk(HOME / "archive", BYTES / READING_S))
nodes.options += ["--max-failures", 100]
nodes.start()
for start in range(0 if CONTROL else STARTS):
    nodes.until(lambda: starts() > start)
    before = readings()
    if not nodes.until(lambda: readings() > before + 0.6):
        break
    send(nodes.pids(start % RANKS)[-1:], signal.SIGKILL)
    say(f"start {start + 1} dies", "after" if (HOME / "closed").exists() else "before",
        "the run's end")
    (HOME / "closed").unlink(missing_ok=True)
codes = nodes.end(0 if not CONTROL and start == STARTS - 1 else 60)
verdict(codes == [0], f"the job gives {codes}, and has read its archive {readings():.1f} times")
