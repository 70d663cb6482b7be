"""Models as users save them, and input that must be refused."""
from collections.abc import Callable
from pathlib import Path

import h5py
import numpy as np
import pytest
import segyio

from tests.wave.solver import (Array, launch, refusal, rough_speeds, small_shot, solve, start,
                               write_run)

KEYS = small_shot(steps=40, layout="pencils")
SPEEDS = rough_speeds(KEYS["grid"])
Writer = Callable[[Path], object]


def npy(array: Array, version: tuple[int, int] = (1, 0)) -> Writer:
    def write(path: Path) -> None:
        with path.open("wb") as file:
            np.lib.format.write_array(file, array, version)  # type: ignore[no-untyped-call]
    return write


def hdf5(datasets: dict[str, Array], **attributes: object) -> Writer:
    def write(path: Path) -> None:
        with h5py.File(path, "w") as file:
            for name, array in datasets.items():
                file.create_dataset(name, data=array, compression="gzip").attrs.update(attributes)
    return write


def segy(columns: list[tuple[int, int]], dtype: str = "f4", sample_format: int = 1,
         endian: str = "big", numbered: bool = True) -> Writer:
    def write(path: Path) -> None:
        spec = segyio.spec()
        spec.samples, spec.tracecount = 15 * np.arange(SPEEDS.shape[2]), len(columns)
        spec.format, spec.endian = sample_format, endian
        with segyio.create(path, spec) as file:
            for trace, (i, j) in enumerate(columns):
                file.header[trace] = {189: 100 + 2 * i, 193: 7 + j} if numbered else {}
                file.trace[trace] = SPEEDS[i, j].astype(dtype)
    return write


def cut(write: Writer, lost_bytes: int) -> Writer:
    return lambda path: (write(path), path.write_bytes(path.read_bytes()[:-lost_bytes]))


def with_speed(value: float) -> Writer:
    speeds = SPEEDS.copy()
    speeds[16, 14, 3] = value
    return npy(speeds)


BY_INLINE = [(i, j) for i in range(17) for j in range(15)]
TOP = {"z_starts_at": "top"}
GOOD: list[tuple[dict[str, str], Writer]] = [
    ({"file": "big_endian.npy"}, npy(SPEEDS.astype(">f8"))),
    ({"file": "fortran.npy"}, npy(np.asfortranarray(SPEEDS), (2, 0))),
    ({"file": "shorts.npy"}, npy(SPEEDS.astype("u2"), (3, 0))),
    ({"file": "longs.NPY"}, npy(np.asfortranarray(SPEEDS.astype(">i8")))),
    ({"file": "floats.bin"}, SPEEDS.astype("<f4").tofile),
    ({"file": "speeds", "format": "raw", "dtype": ">i2"}, SPEEDS.astype(">i2").tofile),
    ({"file": "only.h5", **TOP}, hdf5({"earth/vp": SPEEDS.astype(">i4"), "x": np.arange(17)})),
    ({"file": "two.h5", "dataset": "b/vp", **TOP}, hdf5({"a": SPEEDS / 2, "b/vp": SPEEDS})),
    ({"file": "packed.h5", **TOP}, hdf5({"vp": (2 * (SPEEDS - 1000)).astype("i2")},
                                        scale_factor=[0.5], add_offset=1000, _FillValue=-1)),
    ({"file": "ibm.sgy"}, segy(BY_INLINE)),
    ({"file": "crosslines.segy"}, segy(sorted(BY_INLINE, key=lambda c: c[1]), "i4", 2, "little")),
    ({"file": "descending.sgy"}, segy(BY_INLINE[::-1], "i2", 3)),
    ({"file": "unnumbered.sgy"}, segy(BY_INLINE, sample_format=5, numbered=False)),
]
BAD: list[tuple[str, Writer, str]] = [
    ("missing.npy", lambda path: None, "No such file"),
    ("folder.npy", Path.mkdir, "not a regular file"),
    ("text.npy", lambda path: path.write_text("1500 1500"), "is not a .npy file"),
    ("archive.npz", lambda path: np.savez(path, vp=SPEEDS), "is a .npz archive"),
    ("complex.npy", npy(SPEEDS.astype("c8")), "integers or real numbers"),
    ("turned.npy", npy(SPEEDS.T.copy()), "shape [20, 15, 17], but grid is [17, 15, 20]"),
    ("cut.npy", cut(npy(SPEEDS), 1), "is cut off"),
    ("nan.npy", with_speed(np.nan), "node [16, 14, 3] is nan"),
    ("zero.npy", with_speed(0), "node [16, 14, 3] is 0"),
    ("negative.npy", with_speed(-1500), "node [16, 14, 3] is -1500"),
    ("infinite.npy", with_speed(np.inf), "node [16, 14, 3] is inf"),
    ("fast.npy", with_speed(9000), "line 3: dt_s = 0.0015 is unstable"),
    ("doubles.bin", SPEEDS.astype("f8").tofile, "has 40800 bytes"),
    ("km_per_s.npy", npy(SPEEDS / 1000), "give speeds in m/s, not km/s"),
    ("swapped.bin", SPEEDS.astype(">f4").tofile, 'big-endian, set model.dtype = ">f4"'),
    ("swapped_reals.bin", (SPEEDS / 1.1).astype(">f4").tofile, 'set model.dtype = ">f4"'),
    ("tiny.npy", with_speed(1e-30), "1e-30 m/s, is too small"),
    ("text_scale.h5", hdf5({"vp": SPEEDS}, scale_factor="2"), "scale_factor must be one number"),
    ("gap.h5", hdf5({"vp": SPEEDS}, _FillValue=SPEEDS[0, 0, 0]), "node [0, 0, 0] is nan"),
    ("cut.h5", cut(hdf5({"vp": SPEEDS}), 100), "is cut off"),
    ("two.h5", hdf5({"vp": SPEEDS, "vs": SPEEDS}), "one of its 3D datasets: /vp, /vs"),
    ("cut.sgy", cut(segy(BY_INLINE), 4), "is cut off"),
    ("shuffled.sgy", segy(BY_INLINE[:-2] + BY_INLINE[:-3:-1]), "not a regular volume"),
]


@pytest.fixture(scope="module")
def clean_traces(tmp_path_factory: pytest.TempPathFactory) -> bytes:
    folder = tmp_path_factory.mktemp("clean")
    return (solve(write_run(folder, KEYS), folder / "out", [1]) / "traces.npy").read_bytes()


@pytest.mark.parametrize("model, write", GOOD, ids=[model["file"] for model, _ in GOOD])
def test_a_model_reads_the_same_in_any_form(tmp_path: Path, clean_traces: bytes,
                                            model: dict[str, str], write: Writer) -> None:
    write(tmp_path / model["file"])
    out = solve(write_run(tmp_path, KEYS), tmp_path / "out", [4], model=model)
    assert (out / "traces.npy").read_bytes() == clean_traces


def test_units_that_agree_are_accepted_and_shown(tmp_path: Path) -> None:
    in_km = small_shot(spacing_m=[0.02, 0.025, 0.015], receivers_m=[],
                       sources=[{**KEYS["sources"][0], "position_m": [0.1, 0.15, 0.09]}],
                       model={"kind": "uniform", "speed_m_per_s": 3.0})
    process = start(write_run(tmp_path, in_km), tmp_path / "out", [2])
    assert "speeds are 3 to 3 m/s, and dt_s is 65.34% of" in process.communicate(timeout=300)[0]
    assert process.returncode == 0


def test_a_run_file_from_windows_reads_the_same(tmp_path: Path, clean_traces: bytes) -> None:
    run = write_run(tmp_path, KEYS)
    run.write_bytes(run.read_text().replace("\n", "\r\n").rstrip().encode("utf-8-sig"))
    assert (solve(run, tmp_path / "out", [1]) / "traces.npy").read_bytes() == clean_traces


@pytest.mark.parametrize("name, write, message", BAD, ids=[name for name, _, _ in BAD])
def test_a_bad_model_gets_one_message(tmp_path: Path, name: str, write: Writer,
                                      message: str) -> None:
    write(tmp_path / name)
    run = write_run(tmp_path, {**KEYS, "model": {"file": name, **(TOP if ".h5" in name else {})}})
    assert message in refusal(start(run, tmp_path / "out", [2, 2]))
    assert not (tmp_path / "out").exists()


def test_a_bad_run_file_leaves_the_store_untouched(tmp_path: Path) -> None:
    run = write_run(tmp_path, {**KEYS, "checkpoint_every_steps": 20})
    out = solve(run, tmp_path / "out", [2])

    def files() -> dict[Path, bytes]:
        return {path: path.read_bytes() for path in out.rglob("*") if path.is_file()}

    before = files()
    assert "--set: step is an unknown key" in refusal(start(run, out, [2], step=50))
    assert "must be below 0.00172" in refusal(start(run, out, [2], dt_s=0.002))
    assert "No such file" in refusal(start(tmp_path / "other.toml", out, [2]))
    assert "of memory" in refusal(start(run, out, [2], grid=[60_000] * 3))
    survey = tmp_path / "survey"
    survey.mkdir()
    dense = write_run(survey, small_shot(steps=10_000_000, receivers_m=[[0, 0, 0]] * 300_000))
    assert "use fewer receivers" in refusal(start(dense, out, [2]))
    assert files() == before


def test_ranks_with_different_overrides_are_refused(tmp_path: Path) -> None:
    solver = ["-n", "1", "sbx-wave", str(write_run(tmp_path, KEYS)), "--out", str(tmp_path / "out")]
    message = refusal(launch([*solver, ":", *solver, "--set", "dt_s=0.001"]))
    assert '"" on rank 0 but "dt_s=0.001" on rank 1' in message
    assert not (tmp_path / "out").exists()


def test_a_model_that_differs_between_machines_is_refused(tmp_path: Path) -> None:
    command: list[str] = []
    for machine in "abc":
        folder = tmp_path / machine
        folder.mkdir()
        write_run(folder, KEYS)
        command += ["-n", "2", "-wdir", str(folder), "env", f"SBX_MACHINE={machine}", "sbx-wave",
                    "run.toml", "--out", str(tmp_path / "out"), ":"]
    with_speed(1499)(tmp_path / "c/vp.npy")
    assert "vp.npy differs between the machines of ranks 0 and 4" in refusal(launch(command[:-1]))
    assert not (tmp_path / "out").exists()
