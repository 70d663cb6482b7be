"""No piece of a finished shot stays at one copy while others get a third (C9, C29).

Shot `a` has finished on 5 machines, with 12 snapshots. Twice a machine loses its disk, and shot `b`
then saves on slow, nearly full disks, and stops with 75. One more machine is lost, and every
snapshot of `a` must be readable.
With `control`, the disks have room.
"""
import os
from collections import Counter

from _rig import (CONTROL, HOME, SBX, client, fill, holders, job, sh, shared_disk, small_disk,
                  verdict, wipe)

PROGRAM = '''
import signal
shot = sys.argv[1]
grid, box = (comm.size, 128, 1024), ((comm.rank, 0, 0), (1, 128, 1024))
noise = np.random.default_rng(comm.rank).random(box[1])
u = noise.copy()
def after_step(n):
    if n <= 12 and shot == "a":
        run.keep(f"s{n}", noise + n, grid, box)
    if n == int(sys.argv[2]):
        os.kill(os.getpid(), signal.SIGUSR1)
    time.sleep(0.02)
with sbx.exit_on_error(), sbx.Run(comm, steps=int(sys.argv[3]), compress="lossless", progress=False,
                                  checkpoint_folder=shot, checkpoint_fingerprint=shot,
                                  checkpoint_every_steps=4) as run:
    run.protect_field("u", u, grid, box)
    run.no_inputs(), run.independent()
    run.solve(lambda n: np.negative(u, out=u), lambda: float(np.sum(u * u)), after_step=after_step)
'''
for machine in range(5):
    small_disk(machine, "90m")
assert job(5, client(PROGRAM, "a", -1, 14)).returncode == 0
os.environ.update(shared_disk(HOME / "stores", 40e6))
for gone, stop in (1, 70), (3, 120):
    wipe(gone)
    small_disk(gone, "90m")
    for machine in () if CONTROL else range(5):
        fill(machine, 28_000_000 if machine == gone else 2_000_000)
    assert job(5, client(PROGRAM, "b", stop, 400)).returncode == 75
del os.environ["LD_PRELOAD"]
large = {path.name for path in HOME.glob("stores/**/*.piece") if path.stat().st_size > 1e5}
copies = Counter(len(held) for name, held in holders("a").items() if name in large)
wipe(0)
lost = sum(sh(SBX, "export", "stores", "--folder", "a", "--item", f"s{n}", "-o", f"{n}.npy")
           .returncode != 0 for n in range(1, 13))
verdict(lost == 0, f"{copies[3]} large pieces had three copies, and {copies[1]} one; "
        f"{lost} of 12 snapshots cannot be exported after one more loss")
