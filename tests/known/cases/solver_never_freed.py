"""A Python survey makes a solver object for each shot, inside `with sbx.Run`. The object holds its
plans, as client.Wave does. Once the shot is over, its arrays must be freed.
"""
from launch import launch

launch(2, may_refuse=False, limit_s=80)
from client import *
import gc, weakref


def shot():
    with sbx.Run(comm, steps=5, progress=False) as run:
        w = Wave(run, 64)
        run.solve(advance=w.step, energy=w.energy)
    return weakref.ref(w.u)


def resident():
    gc.collect()
    return int(Path("/proc/self/statm").read_text().split()[1]) * 4096 / 1e6


with sbx.exit_on_error():
    shot()
    before = resident()
    fields = [shot() for _ in range(20)]
    grown = resident() - before
alive = sum(field() is not None for field in fields)
result(
    alive <= 1,
    f"{alive} of 20 finished shots' wavefields are still in memory after gc.collect(); a rank has grown by {grown:.0f} MB",
)
