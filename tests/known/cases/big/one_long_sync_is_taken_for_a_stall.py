"""A sound job must not be restarted while its output disk takes a large file.

A stream gets 140 MB, on an output disk of 2 MB/s behind the page cache. That is the time that
7 GB take at 100 MB/s. The launcher has its default limits. The control's disk takes 200 MB/s. It needs a C compiler.
"""
import os
import re
import subprocess
import sys
import tempfile
from pathlib import Path

import numpy as np

from _big import IS_CONTROL, Job, verdict

N, STEPS = 64, 140


def client():
    from mpi4py import MPI

    import sbx
    comm = MPI.COMM_WORLD
    first, end = N * comm.rank // comm.size, N * (comm.rank + 1) // comm.size
    grid, box = (N, N, N), sbx.Box((first, 0, 0), (end - first, N, N))
    u = np.zeros(box.extent, np.float32)
    with sbx.exit_on_error(), sbx.Run(comm, steps=STEPS, checkpoint_folder="out") as run:
        run.protect_field("u", u, grid, box)
        run.no_inputs()
        run.no_test_steps()
        movie = sbx.Stream(run, "movie.bin")
        run.solve(step=lambda n: np.add(u, 1, out=u), after_step=lambda n: movie.append_field(n, u, grid, box))


if "CLIENT" in os.environ:
    client()
    sys.exit()

with tempfile.TemporaryDirectory() as work:
    library = Path(work, "slow.so")
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("_slow_disk.c")], check=True)
    job = Job(work, "--machines 2 --ranks 2", ["env", f"LD_PRELOAD={library}", sys.executable, __file__],
              {"CLIENT": "1", "SLOW_PATH": "/out/", "SLOW_BYTES_PER_S": "2e8" if IS_CONTROL else "2e6"})
    code = job.wait(150, lambda text: "no progress" in text)
    job.kill()
    if os.environ.get("SHOW_LOG"):
        print(job.text())
    stall = re.search(r"the ranks made no progress[^;\n]*", job.text())
    verdict(code == 0, stall[0] if stall else f"the job gave {code} after {job.seconds():.0f} s")
