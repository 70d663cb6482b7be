"""`released_migration.tar.xz` has the folders that 0.3 left of this program, with "always"."""
import shutil
from pathlib import Path

import numpy as np
import pytest

from tests.checkpoint.folders import start
from tests.support.mpirun import declared, needs_open_mpi

pytestmark = needs_open_mpi
PROGRAM = """
    N, STEPS = 16, 200
    first, end = N * comm.rank // comm.size, N * (comm.rank + 1) // comm.size
    rows = sbx.Box((first, 0, 0), (end - first, N, N))
    columns = sbx.Box((0, first, 0), (N, end - first, N))
    x, y, z = np.ogrid[first:end, :N, :N]
    def strings(run, u):
        v, force, lines = np.zeros_like(u), np.zeros_like(u), np.zeros(columns.extent)
        there = run.plan_transpose(u.dtype, rows, columns)
        back = run.plan_reverse(there)
        run.protect_field("u", u, (N, N, N), rows)
        run.protect_field("v", v, (N, N, N), rows)
        def find_force():
            there.exchange(u, lines)
            back.exchange(0.25 * (np.roll(lines, 1, 0) + np.roll(lines, -1, 0)) - 0.51 * lines,
                          force)
        def advance(amplitudes):
            find_force()
            v[...] += force
            u[...] += v
        def energy():
            find_force()
            return float(np.sum(v**2 - (u - v) * force) / 2)
        return dict(advance=advance, energy=energy)
    def make(name, compress):
        return open_run(f"{words[0]}/{name}", STEPS, tolerance=0.05, compress=compress,
                        checkpoint_every_steps=100)
    del os.environ["SBX_STORE"]
    with sbx.exit_on_error(), make("forward", words[1]) as forward:
        u = np.cos(2 * np.pi * x / N) * np.cos(0.01 * (N * y + z))
        frames = sbx.Series(forward, "u", u.dtype, (N, N, N), rows)
        if "mistake" in words:
            # The new pass is dropped before its first step.
            solve_until(forward, 0, **strings(forward, u))
            sys.exit(75)
        forward.solve(**strings(forward, u), after_step=lambda n: n % 100 or frames.append(n, u))
        if "forward" in words:
            sys.exit()
        with make("backward", "lossless") as backward:
            w = np.cos(4 * np.pi * x / N) * np.cos(0.02 * (N * y + z))
            image = np.zeros_like(w)
            backward.protect_bytes("image", image.tobytes, lambda saved: np.copyto(
                image, np.frombuffer(saved).reshape(image.shape)))
            backward.solve(
                **strings(backward, w), before_steps=lambda n: n or image.fill(0),
                after_step=lambda n: n % 100 or np.add(image, frames.read(STEPS + 100 - n) * w,
                                                       out=image))
    if comm.rank == 0:
        np.save(f"{words[0]}/image.npy", image)"""


@pytest.mark.parametrize("first", ["", "always", "lossless forward"])
@declared(SBX_UPSTREAM="redo")
def test_a_reader_of_0_3_is_taken_again_with_its_input(tmp_path: Path, first: str) -> None:
    shutil.unpack_archive(Path(__file__).with_name("released_migration.tar.xz"), tmp_path)
    if first:
        assert ("starts over" in start(PROGRAM, tmp_path, "out", *first.split()).stderr) == (
            first != "always")
    for folder in "truth", "out":
        start(PROGRAM, tmp_path, folder, "lossless")
    assert (np.load(tmp_path / "out/image.npy") == np.load(tmp_path / "truth/image.npy")).all()


def test_the_earlier_settings_go_back_to_a_result_of_0_3(tmp_path: Path) -> None:
    shutil.unpack_archive(Path(__file__).with_name("released_migration.tar.xz"), tmp_path)
    assert "starts over" in start(PROGRAM, tmp_path, "out", "lossless", "mistake", code=75).stderr
    assert "of step 200" in start(PROGRAM, tmp_path, "out", "always", "forward").stderr
