"""At compress = round_off any solver is compressed with no test step, and has no bound."""
import json
import math
from pathlib import Path
from typing import Any

import pytest

from tests.support.mpirun import BUILD, PYTHON, Command, mpirun, needs_open_mpi, run

pytestmark = needs_open_mpi
HERE = Path(__file__).parent
CLIENT = HERE / "round_off_client.py"
NO_BOUND = "NO BOUND on its error, since it has taken steps with compress = round_off"
# Prints a hyperviscosity's error, in units of 2^-24 times the result's rms.
AT_A_CUT = """if True:
    import numpy as np, sbx
    from mpi4py import MPI
    comm, planes, spacing = MPI.COMM_WORLD, 1536, (1, 3, 3)
    grid, box = (2 * planes, 8, 8), ((comm.rank * planes, 0, 0), (planes, 8, 8))
    k2 = sum(np.ix_(*[(2 * np.pi * np.fft.fftfreq(n, h)) ** 2 for n, h in zip(grid, spacing)]))
    top, field = float(k2.max()), np.zeros(grid, "f4")
    field[planes, 3, 3] = 1
    right = np.fft.ifftn((k2 / top) ** 8 * np.fft.fftn(field)).real
    own, got = np.split(field, 2)[comm.rank], np.zeros(box[1], "f4")
    with sbx.Run(comm, steps=2, compress="round_off", progress=False) as run:
        term = sbx.FftTerm(radial=lambda k: (k * k / top) ** 8)
        operator = run.plan_fft("f4", grid, spacing, box).plan([term])
        run.solve(lambda n: operator.apply(own, got))
    squares = comm.allreduce(np.sum((got - np.split(right, 2)[comm.rank]) ** 2))
    if comm.rank == 0:
        print(2**24 * np.sqrt(squares / np.sum(right**2)))"""
# The same for a first derivative of white noise.
FIRST = """if True:
    import numpy as np, sbx
    from mpi4py import MPI
    comm, planes = MPI.COMM_WORLD, 512
    grid, box = (2 * planes, 16, 16), ((comm.rank * planes, 0, 0), (planes, 16, 16))
    k = 2 * np.pi * np.fft.fftfreq(grid[0])[:, None, None]
    field = np.random.default_rng(0).normal(size=grid).astype("f4")
    right = np.fft.ifft(1j * k * (abs(k) < np.pi) * np.fft.fft(field, axis=0), axis=0).real
    own, got = np.split(field, 2)[comm.rank], np.zeros(box[1], "f4")
    with sbx.Run(comm, steps=2, compress="round_off", progress=False) as run:
        operator = run.plan_derivatives("f4", grid, (1, 1, 1), box, [sbx.Term(0, "first")])
        run.solve(lambda n: operator.apply(own, got))
    squares = comm.allreduce(np.sum((got - np.split(right, 2)[comm.rank]) ** 2))
    if comm.rank == 0:
        print(2**24 * np.sqrt(squares / np.sum(right**2)))"""

# A first derivative's error on a field that mostly alternates, uncompressed and at round-off, in
# units of 2^-24 times the field's rms and the rms gain. Then the share of the bytes that was sent.
CHECKER = """if True:
    import sys, numpy as np, sbx
    from mpi4py import MPI
    comm, way, planes = MPI.COMM_WORLD, sys.argv[1], int(sys.argv[2])
    grid = (2 * planes, 16, 16)
    box = (comm.rank * planes, 0, 0), (planes, 16, 16)
    if way == "fft on bricks":
        box = (0, 0, 8 * comm.rank), (2 * planes, 16, 8)
    part = tuple(slice(first, first + count) for first, count in zip(*box))
    k = 2 * np.pi * np.fft.fftfreq(grid[0])[:, None, None]
    signs = (-1.0) ** np.arange(grid[0])[:, None, None]
    field = (signs * np.random.default_rng(0).normal(1, 0.1, grid)).astype("f4")
    right = np.fft.ifft(1j * k * (abs(k) < np.pi) * np.fft.fft(field.astype(float), axis=0), axis=0)
    own, got = field[part].copy(), np.zeros(box[1], "f4")
    for compress in "off", "round_off":
        with sbx.Run(comm, steps=4, compress=compress, progress=False) as run:
            if way == "lines":
                operator = run.plan_derivatives("f4", grid, (1, 1, 1), box, [sbx.Term(0, "first")])
            else:
                term = sbx.FftTerm(derivative=(1, 0, 0))
                operator = run.plan_fft("f4", grid, (1, 1, 1), box).plan([term])
            run.no_test_steps()
            run.solve(lambda n: operator.apply(own, got))
            share = run.statistics().bytes_sent / run.statistics().bytes_raw
        squares = comm.allreduce(np.sum((got - right.real[part]) ** 2))
        if comm.rank == 0:
            print(2**24 * np.sqrt(squares / np.sum(field**2) / np.mean(k**2)), share)"""


def start(out: Path, machines: tuple[int, ...] = (1, 1), code: int = 0,
          **options: object) -> dict[str, Any]:
    result = mpirun([PYTHON, CLIENT, out, json.dumps(options)], machines, code)
    return {"log": result.stderr, **(json.loads(result.stdout) if code == 0 else {})}


def stored_bytes(out: Path) -> int:
    return max(path.stat().st_size for path in out.rglob("*") if path.is_file())


# Blocks that are no neighbours couple in another way, and the edge route has hubs for them.
@pytest.mark.parametrize("parts_and_side", [(2, 2, 48), (8, 1, 24)])
def test_an_operator_stays_within_twice_the_round_off_of_an_fft(
        parts_and_side: tuple[int, int, int]) -> None:
    machines = [1] * parts_and_side[0] * parts_and_side[1]
    command: Command = [PYTHON, HERE / "round_off_operators.py", *map(str, parts_and_side)]
    found = json.loads(mpirun(command, machines).stdout)
    for name, (raw, _, lossy, share_sent) in found.items():
        is_by_fft = name.startswith(("laplacian", "k-space"))
        most = 1.5 * raw if name.startswith("radial") else 2 * found["laplacian"][0]
        assert lossy < (1.3 * raw if is_by_fft else most), name
        assert share_sent < 0.7, name  # Of two steps, of which the first is exact.


def test_the_shortest_waves_stay_within_twice_what_an_fft_has_on_noise() -> None:
    command: Command = [PYTHON, HERE / "round_off_operators.py", "2", "1", "32"]
    found = {kind: json.loads(mpirun([*command, kind], (1, 1)).stdout)
             for kind in ("white", "checkered", "short")}
    for kind, operators in found.items():
        for name, (raw, _, lossy, _) in operators.items():
            assert lossy < 2 * raw, (kind, name)
            assert lossy < 2 * found["white"]["laplacian"][0], (kind, name)


def test_a_point_at_the_cut_of_thick_blocks_keeps_the_bound() -> None:
    assert float(mpirun([PYTHON, "-c", AT_A_CUT], (1, 1)).stdout) < 6


def test_a_first_derivative_on_thick_blocks_keeps_the_bound() -> None:
    assert float(mpirun([PYTHON, "-c", FIRST], (1, 1)).stdout) < 6


@pytest.mark.parametrize(("way", "planes"), [("lines", 48), ("lines", 512), ("fft", 512),
                                             ("fft on bricks", 512)])
def test_a_first_derivative_of_a_checker_has_at_most_twice_its_uncompressed_error(
        way: str, planes: int) -> None:
    said = mpirun([PYTHON, "-c", CHECKER, way, str(planes)], (1, 1)).stdout
    raw, _, rounded, share_sent = map(float, said.split())
    assert rounded < 2 * raw
    assert share_sent < (0.9 if way == "fft on bricks" else 0.5)  # Those reach pencils exactly.


@pytest.mark.parametrize("way", ["fft", "edges"])
def test_it_takes_no_test_step_and_says_that_it_has_no_bound(way: str, tmp_path: Path) -> None:
    raw = start(tmp_path / "raw", way=way, compress="off")
    result = start(tmp_path / "out", way=way)
    assert result["calls"] == 60 and result["ratio"] > 4
    assert raw["error"] != result["error"] < 2 * raw["error"]
    assert result["verdict"] == "unbounded" and math.isinf(result["estimate"])
    assert NO_BOUND in result["log"]
    assert NO_BOUND in run([PYTHON, "-c", f"import sbx; sbx.open('{tmp_path}/out')"]).stderr


def test_checkpoints_are_rounded_only_if_they_keep_a_given_energy(tmp_path: Path) -> None:
    sizes = {}
    for energy in "right", "none", "touchy":
        log = start(tmp_path / energy, code=75, energy=energy, stop_at=22)["log"]
        assert ("would move the energy" in log) == (energy == "touchy")
        sizes[energy] = stored_bytes(tmp_path / energy)
        result = start(tmp_path / energy, (2, 1), energy=energy)
        assert result["calls"] < 40 and result["given_up"] == 0
        assert 1e-5 < result["error"] < 3e-4 if energy == "right" else result["error"] < 1e-5
    assert sizes["right"] < 0.6 * min(sizes["none"], sizes["touchy"])


@pytest.mark.parametrize("options, cause", [({"way": "plan"}, "Plain plans"),
                                            ({"kind": "float64"}, "round-off of double"),
                                            ({"kind": "float64", "way": "edges"}, "of double")])
def test_plain_plans_and_double_stay_exact_and_say_why(options: dict[str, Any], cause: str,
                                                       tmp_path: Path) -> None:
    raw = start(tmp_path / "raw", compress="off", **options)
    result = start(tmp_path / "out", **options)
    assert result["error"] == raw["error"] and result["verdict"] == "exact"
    assert cause in result["why_exact"] and result["log"].count(cause) == 1
    assert "NO BOUND" not in result["log"]


def test_a_flipped_bit_sends_the_run_back_before_it_is_saved(tmp_path: Path) -> None:
    options: dict[str, Any] = {"steps": 200, "flip_at": 158, "checkpoint_every_steps": 40}
    assert "the energy jumped" in start(tmp_path, code=70, **options)["log"]
    result = start(tmp_path, **options)
    assert result["calls"] == 80 and result["error"] < 1e-3


@pytest.mark.parametrize("activation, rate, flip_at", [(12, 4e-5, -1), (60, 5e-6, -1),
                                                       (12, 4e-5, 450)])
def test_an_ignition_is_no_flipped_bit_and_hides_none(activation: int, rate: float, flip_at: int,
                                                      tmp_path: Path) -> None:
    words = map(str, (activation, rate, flip_at))
    result = mpirun([PYTHON, HERE / "ignition_client.py", tmp_path, *words], (1, 1),
                    70 if flip_at > 0 else 0)
    assert "the energy jumped" in result.stderr if flip_at > 0 else float(result.stdout) > 17


def test_a_block_tolerance_beside_it_or_after_it_is_refused(tmp_path: Path) -> None:
    assert "must be 0 if compress is round_off" in start(tmp_path, code=64,
                                                         block_tolerance=1e-4)["log"]
    named: dict[str, Any] = {"checkpoint_fingerprint": "mine"}
    start(tmp_path, code=75, stop_at=22, **named)
    assert "Give round_off again" in start(tmp_path, code=64, compress="always",
                                           block_tolerance=1e-4, **named)["log"]
    assert start(tmp_path, **named)["calls"] < 40


def test_a_store_of_another_level_names_that_as_the_cause(tmp_path: Path) -> None:
    start(tmp_path, code=75, stop_at=22, compress="off")
    assert "begun at another level of compress" in start(tmp_path, code=64)["log"]


@pytest.mark.parametrize("before, after", [
    ({}, {"compress": "off"}), ({}, {"compress": "always"}),
    ({"compress": "always", "block_tolerance": 1e-3}, {})])
def test_steps_of_another_level_are_refused_or_taken_again(
        before: dict[str, Any], after: dict[str, Any], tmp_path: Path) -> None:
    start(tmp_path / "bare", code=75, stop_at=22, **before)
    start(tmp_path / "bare", code=64, **after)
    start(tmp_path / "named", code=75, stop_at=22, checkpoint_fingerprint="mine", **before)
    result = start(tmp_path / "named", checkpoint_fingerprint="mine", **after)
    assert result["given_up"] > 0 and result["error"] < 1e-5
    assert (result["verdict"] == "unbounded") == (not after)


def test_the_forecast_has_more_bits_and_no_checks() -> None:
    def forecast(compress: str) -> Any:
        return json.loads(run([BUILD / "bin/sbx", "plan", "--json", "--machines", "16", "--ranks",
                               "16", "--link", "25", "--set", "grid=[384,384,384]", "--set",
                               "steps=50000", "--set", f"compress={compress}"]).stdout)["sbx"]
    proved, at_round_off = forecast("auto"), forecast("round_off")
    assert at_round_off["checks_s"] == 0 < proved["checks_s"]
    assert proved["bits"] < at_round_off["bits"] < 2 * proved["bits"]
