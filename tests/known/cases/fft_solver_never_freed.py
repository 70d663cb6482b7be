"""Each shot's solver holds an FFT operator, is stepped by `begin` and `step`, and its Run is
closed by hand. Memory must not grow with the shots.
"""
from launch import launch

launch(2, may_refuse=False, limit_s=80)
from client import *
import gc


class Solver:
    def __init__(self, run, grid=(96, 64, 64)):
        box = run.decompose(grid, "fft")
        self.laplacian = run.plan_fft("f4", grid, (1, 1, 1), box).plan_laplacian()
        self.u, self.v, self.force = (np.ones(box.extent, "f4") for _ in range(3))
        run.protect_field("u", self.u, grid, box)
        run.protect_field("v", self.v, grid, box)

    def advance(self, _):
        self.laplacian.apply(self.u, self.force)
        self.v += 0.05 * self.force
        self.u += self.v

    def energy(self):
        self.laplacian.apply(self.u, self.force)
        return float(np.sum(self.v**2 - 0.05 * (self.u - self.v) * self.force, dtype=float))


def shot():
    run = sbx.Run(comm, steps=4, progress=False)
    s = Solver(run)
    run.begin(advance=s.advance, energy=s.energy)
    while run.step():
        pass
    run.finish()
    run.close()
    return 3 * s.u.nbytes


def resident():
    gc.collect()
    return int(Path("/proc/self/statm").read_text().split()[1]) * 4096


with sbx.exit_on_error():
    size = [shot() for _ in range(3)][0]
    before = resident()
    [shot() for _ in range(30)]
    grown = (resident() - before) / size
result(grown <= 5, f"after 30 more shots a rank has grown by {grown:.0f} times one shot's arrays")
