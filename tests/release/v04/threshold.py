"""A loop that ends at a threshold: threshold.py FOLDER THRESHOLD before|after [for_now].

It works its last step out before the loop, or tests the threshold after each step. It prints its
steps and its image.
"""
import sys
from pathlib import Path

import numpy as np
from mpi4py import MPI

import sbx

folder, threshold, tests_before = Path(sys.argv[1]), int(sys.argv[2]), sys.argv[3] == "before"
comm = MPI.COMM_WORLD
u, image = np.zeros((1, 1, 4)), np.zeros(4)


def add(sources: "np.typing.NDArray[np.float64]") -> None:
    np.add(u, sources[0], out=u)


def add_term(steps_done: int) -> None:
    image[...] += u.ravel()
    if not tests_before and u.max() >= threshold:
        run.end_here("for_now" if "for_now" in sys.argv else "for_good")


with sbx.exit_on_error(), sbx.Run(comm, steps=12, compress="lossless", checkpoint_folder=folder,
                                  checkpoint_fingerprint="threshold", progress=False) as run:
    run.protect_field("u", u, (comm.size, 1, 4), ((comm.rank, 0, 0), u.shape))
    run.protect_bytes("image", image.tobytes, lambda saved: np.copyto(image, np.frombuffer(saved)))
    run.solve(sources=lambda n: [1.0], advance=add, energy=lambda: float(np.sum(u * u)),
              after_step=add_term, last_step=threshold if tests_before else None)
if comm.rank == 0:
    print(int(u.max()), int(image[0]))
