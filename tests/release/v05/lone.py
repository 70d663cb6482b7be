"""One run takes three steps a turn: lone.py FOLDER [turns].

With no Turns, it is saved alone in the first turn, and leaves before any refusal.
"""
import sys
from pathlib import Path

import numpy as np
from mpi4py import MPI

import sbx

comm = MPI.COMM_WORLD


def begin(name: str, steps: int) -> sbx.Run:
    u = np.zeros((1, 1, 4))
    run = sbx.Run(comm, steps=steps, compress="off", checkpoint_folder=Path(sys.argv[1], name),
                  checkpoint_every_steps=2, checkpoint_fingerprint=name, progress=False)
    run.protect_field("u", u, (comm.size, 1, 4), ((comm.rank, 0, 0), u.shape))
    run.begin(sources=lambda n: [1.0], advance=lambda s: np.add(u, s[0], out=u),
              energy=lambda: float(np.sum(u * u)))
    return run


with sbx.exit_on_error(), begin("fine", 12) as fine, begin("coarse", 4) as coarse:
    turns = sbx.Turns(fine, coarse) if "turns" in sys.argv else None
    while turns is None or turns.next():
        for _ in range(3):
            fine.step()
        if turns is None:
            while len(list(Path(sys.argv[1]).glob("fine/**/*.manifest"))) < comm.size:
                fine.progress()
            sys.exit()
        coarse.step()
    fine.finish()
    coarse.finish()
