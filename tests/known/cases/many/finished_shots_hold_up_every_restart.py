"""A launcher's restart takes a few test steps, and a run ends however often it fails.

A survey on 6 machines and 2 spares has finished 12 shots of 1 MB a rank, and is in its last. Its links then carry 1 MB/s,
which is a state a second. Every 20 s one machine loses its disk, and comes back empty. The last shot saves every 4 s of
steps, so it must get on between the losses. With `control`, no shot has finished before it.
"""
from _rig import *

program = client('''
grid, box = (comm.size, 128, 1024), ((comm.rank, 0, 0), (1, 128, 1024))
for shot in [*map(str, range(int(sys.argv[2]))), "last"]:
    if comm.bcast((out / shot / "done").exists()):
        continue
    u, last = np.random.default_rng(comm.rank).random(box[1]), shot == "last"
    def body(n):
        if last and comm.rank == 0:
            (out / "step").write_text(str(n))
        time.sleep(0.02)
    with sbx.exit_on_error(), sbx.Run(comm, steps=5000 if last else 2, compress="lossless", checkpoint_folder=out / shot,
                                      checkpoint_every_steps=200, checkpoint_fingerprint=shot) as run:
        run.protect_field("u", u, grid, box)
        run.solve(lambda n: np.negative(u, out=u), lambda: float(np.sum(u * u)), after_step=body)
    if comm.rank == 0:
        (out / shot / "done").touch()
''', 0 if CONTROL else 12)
c = Cluster(8, 6, 2, program, apart=8, slack_s=0.0005)
c.start()
assert c.until(lambda: c.saved_step() >= 200, 120), c.tell()
c.cap(1e6)
stepped, before = [], c.saved_step()
for machine in (1, 2, 3, 4, 5):
    c.destroy(machine)
    time.sleep(1)
    moment = time.time()
    time.sleep(7)
    c.start(machine)
    time.sleep(12)
    stepped.append((HOME / "out/step").stat().st_mtime > moment)
    say(f"machine {machine}: resumed {bool(c.said('resuming from', moment))}, stepped {stepped[-1]},",
        len(c.said("has lost copies", moment)), "finished shots begun to be mended")
c.tell(most=5)
verdict(c.saved_step() > before, f"{sum(stepped)} of 5 starts of 20 s took a step; the last save went from step {before} to {c.saved_step()}")
