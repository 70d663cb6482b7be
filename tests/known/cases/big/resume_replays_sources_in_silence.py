"""A run with no test steps must resume, however many steps it has done.

The same command resumes, and only ranks that are stuck are restarted.
`sources` works out 200,000 amplitudes, which takes about a millisecond, and the run is stopped late.
To be quick it has 10,000 steps and a stall timeout of 2 s. With twice the sources and 50,000 steps, the default of
60 s fires too. The control is stopped early.
"""
import os
import re
import sys
import tempfile

import numpy as np

from _big import IS_CONTROL, Job, verdict

STEPS, SOURCES, N = 10_000, 200_000, 64


def client(stop):
    from mpi4py import MPI

    import sbx
    comm = MPI.COMM_WORLD
    first, end = N * comm.rank // comm.size, N * (comm.rank + 1) // comm.size
    grid, box = (N, N, N), sbx.Box((first, 0, 0), (end - first, N, N))
    u, v = np.zeros((2, (end - first) * N * N))
    phases = np.random.default_rng(1).uniform(0, 6, SOURCES)

    def advance(amplitudes):
        mine = amplitudes[first * N * N:end * N * N]
        v[:len(mine)] += mine
        v[:] -= 0.01 * u
        u[:] += v

    def after_step(n):
        if n == stop:
            run.end_here("for_now")

    with sbx.exit_on_error(), sbx.Run(comm, steps=STEPS, compress="off", checkpoint_folder="out") as run:
        run.protect_field("u", u.reshape(box.extent), grid, box)
        run.protect_field("v", v.reshape(box.extent), grid, box)
        run.input("phases", phases)
        run.no_test_steps()
        run.output_steps(every=100)
        run.solve(advance=advance, sources=lambda n: np.sin(phases + 0.3 * n), after_step=after_step)


if "CLIENT" in os.environ:
    client(int(os.environ["CLIENT"]))
    sys.exit()

with tempfile.TemporaryDirectory() as work:
    def start():
        return Job(work, "--machines 2 --ranks 2 --stall-timeout 2", [sys.executable, __file__],
                   {"CLIENT": "100" if IS_CONTROL else str(STEPS - 100)})

    first = start()
    assert first.wait(120) == 0 and "no progress" not in first.text(), first.text()
    second = start()
    code = second.wait(120)
    second.kill()
    if os.environ.get("SHOW_LOG"):
        print(first.text(), second.text())
    stalls = len(re.findall("made no progress", second.text()))
    verdict(code == 0 and stalls == 0, f"the resumed job gave {code}, and reported {stalls} stalls")
