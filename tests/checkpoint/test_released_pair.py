"""`released_pair.tar.xz` has the folder that 0.3 left of this solver's first 100 steps."""
import shutil
from pathlib import Path

from tests.checkpoint.folders import files, start
from tests.support.mpirun import needs_open_mpi

pytestmark = needs_open_mpi
PROGRAM = """
    del os.environ["SBX_STORE"]
    u = np.zeros((1, 8, 8)) + np.sin(np.pi * np.arange(8) / 4)
    previous, c2 = np.roll(u, 1, 2), np.full_like(u, 0.5)
    lap = lambda a: np.roll(a, 1, 2) + np.roll(a, -1, 2) - 2 * a
    def step(n, u=u, previous=previous):
        c2[...] = 0.5 - n / 2000 * (words[0] == "slowing")
        u[...], previous[...] = 2 * u - previous + c2 * lap(u), u.copy()
    truth = u.copy(), previous.copy()
    with sbx.exit_on_error(), open_run("out", 200, compress="lossless", checkpoint_every_steps=1,
                                       checkpoint_fingerprint="slowing") as run:
        run.protect_wave_pair("w", u, previous, c2, (2, 8, 8), ((comm.rank, 0, 0), u.shape),
                              (1, 1, 1), 1)
        if words[0] == "steady":
            run.no_test_steps()
        run.solve(step, lambda: float(np.sum((u - previous) ** 2 / 0.5 - u * lap(previous))))
    for n in range(200):
        step(n, *truth)
    assert np.allclose(u, truth[0], rtol=0, atol=1e-9)"""


def test_a_wave_pair_of_0_3_resumes_only_if_its_medium_changes(tmp_path: Path) -> None:
    def manifests() -> set[str]:
        return {path.name for path in files(tmp_path, "**/*.manifest")}

    shutil.unpack_archive(Path(__file__).with_name("released_pair.tar.xz"), tmp_path)
    before = manifests()
    assert "kinetic energy" in start(PROGRAM, tmp_path, "steady", code=64).stderr
    assert manifests() == before
    assert "of step 100" in start(PROGRAM, tmp_path, "slowing").stderr
