"""A rank's share of a start's connections and collectives grows no faster than the logarithm of
the ranks. Only the real MPI can show it, since its own collectives open connections."""
import math
from pathlib import Path
from typing import NamedTuple

import numpy as np
import pytest

from tests.support.mpirun import BUILD, MPIEXEC, mpirun
from tests.wave.solver import small_shot, write_run

SIDES = 3, 6  # Of the square of pencils.


class Share(NamedTuple):
    connections: float  # The mean, less those to a rank's row and column.
    collectives: float  # The most.


def shares_of(folder: Path, side: int) -> list[Share]:
    """Of a first start, and of a resume with an archive. Each machine has one rank."""
    folder.mkdir()
    shares: list[Share] = []
    for steps in 4, 8:
        archive = [f"--set=archive={folder}/archive"] if shares else []
        write_run(folder, small_shot(steps=steps, layout="pencils", checkpoint_copies=2,
                                     checkpoint_every_s=600))
        census = folder / f"census{steps}"
        mpirun([BUILD / "bin/sbx-wave", folder / "run.toml", "--out", folder / "out", *archive],
               machines=[1] * side**2,
               env={"LD_PRELOAD": str(BUILD / "test-bin/libmpi_census.so"), "CENSUS": str(census),
                    "OMPI_MCA_btl": "self,tcp", "OMPI_MCA_btl_tcp_if_include": "lo"})
        connections, collectives = np.loadtxt(census).T
        assert len(connections) == side**2 and connections.min() >= 2 * (side - 1)
        shares.append(Share(connections.mean() - 2 * (side - 1), collectives.max()))
    return shares


@pytest.mark.skipif("mpich" in MPIEXEC, reason="it chooses the transport as Open MPI does")
def test_a_ranks_share_grows_as_the_logarithm(tmp_path: Path) -> None:
    shares = {side**2: shares_of(tmp_path / str(side), side) for side in SIDES}
    few, many = shares
    for ranks in shares:
        # A barrier has two peers at each doubled distance. Copies and the launcher add a few.
        assert max(share.connections for share in shares[ranks]) <= 2 * math.log2(ranks) + 6
    for small, large in zip(shares[few], shares[many]):
        assert large.collectives / small.collectives <= math.log(many) / math.log(few)
