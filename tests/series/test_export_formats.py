"""Each format of `sbx export`, opened by the reader that its users have."""
import json
import subprocess
from pathlib import Path
from typing import Any
from xml.etree import ElementTree

import numpy as np
import pytest

from tests.support.mpirun import BUILD, PYTHON, mpirun, run
from tests.wave import solver

xarray = pytest.importorskip("xarray")
segyio = pytest.importorskip("segyio")

ODD_NAME = """a<b>&"c'd:/é ]]>"""
SPACING, ORIGIN, DT = (10, 20, 5), (-100, 0, 2.5), 0.002
RECEIVERS = [(512345.67, 6123456.78, 30), (-3, 4, -1.5)]
START = np.arange(6 * 5 * 4, dtype="f4").reshape(6, 5, 4)
PROGRAM = f"""if True:
    import sys, numpy as np, sbx
    from mpi4py import MPI
    comm, (out, steps, *words) = MPI.COMM_WORLD, sys.argv[1:]
    grid, box = (6, 5, 4), ((3 * comm.rank, 0, 0), (3, 5, 4))
    u = np.arange(120, dtype="f4").reshape(grid)[3 * comm.rank:][:3].copy()
    layer, pairs = u[..., :2].copy(), u.astype("c8")
    def step(n):
        u[...] += 1
    with sbx.exit_on_error(), sbx.Run(comm, steps=int(steps), checkpoint_folder=out, progress=False,
                                      block_tolerance=1e-3 * ("unbounded" in words)) as run:
        for name, values in ("x", u), ("layer", layer), ("pairs", pairs):
            run.protect_field(name, values, (6, *values.shape[1:]), (box[0], values.shape))
        run.no_inputs()
        run.no_test_steps()
        if "bare" not in words:
            run.describe(**dict(grid=grid, spacing_m={SPACING}, origin_m={ORIGIN}, dt_s={DT},
                                receivers_m=np.array({RECEIVERS}), source_m=(0, 0, 9))
                         | eval(words[-1] if words and "=" in words[-1] else "dict()"))
        frames = sbx.Series(run, {ODD_NAME!r}, "f4", grid, box, bound=1e-3)
        run.output_steps(every=2)
        run.solve(step, traces=sbx.Traces([comm.rank], lambda: [u[0, 0, 0]]),
                  after_step=lambda n: frames.append(n, u))"""
# It prints each time's bounds, and its values with x fastest.
PARAVIEW = """if True:
    import importlib, json, sys
    from vtkmodules.util.numpy_support import vtk_to_numpy
    from vtkmodules.vtkCommonExecutionModel import vtkStreamingDemandDrivenPipeline as Pipeline
    module, kind, path = sys.argv[1:]
    reader = getattr(importlib.import_module("vtkmodules." + module), kind)()
    reader.SetFileName(path)
    reader.UpdateInformation()
    for time in reader.GetOutputInformation(0).Get(Pipeline.TIME_STEPS()):
        reader.UpdateTimeStep(time)
        mesh = reader.GetOutputDataObject(0)
        while mesh.IsA("vtkMultiBlockDataSet"):
            mesh = mesh.GetBlock(0)
        values = mesh.GetPointData().GetArray(0)
        numbers = vtk_to_numpy(values).tolist()
        print(json.dumps([time, mesh.GetBounds(), values.GetName(), numbers]))"""
# It runs its arguments, and prints their peak memory in kB, which begins at their parent's size.
PEAK = """if True:
    import resource, subprocess, sys
    subprocess.run(sys.argv[1:], check=True)
    print(resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss)"""
needs_paraview = pytest.mark.skipif(
    subprocess.run([PYTHON, "-c", "import vtkmodules.vtkIOXdmf2"],
                   capture_output=True).returncode > 0,
    reason="it needs ParaView's XDMF readers, of python3-paraview")


def solve(out: Path, steps: int, *words: str, code: int = 0) -> str:
    return mpirun([PYTHON, "-c", PROGRAM, out, str(steps), *words], (1, 1), code).stderr


def export(out: Path, name: Path, *options: str, code: int = 0) -> str:
    return run([BUILD / "bin/sbx", "export", out, "--out", name, *options], code).stderr


def labelled(out: Path, item: str, *options: str) -> Any:
    export(out, out / "export.h5", "--item", item, *options)
    return xarray.load_dataset(out / "export.h5")[item.replace("/", "_")]


@pytest.fixture(scope="module")
def out(tmp_path_factory: pytest.TempPathFactory) -> Path:
    folder = tmp_path_factory.mktemp("described") / "out"
    solve(folder, 6)
    return folder


def test_xarray_gets_a_series_with_its_coordinates_times_and_bounds(out: Path) -> None:
    frames = labelled(out, ODD_NAME)
    assert frames.dims == ("time", "x", "y", "z") and list(frames.step) == [2, 4, 6]
    assert np.allclose(frames.time, [2 * DT, 4 * DT, 6 * DT]) and frames.z.units == "m"
    for axis, first, spacing in zip("xyz", ORIGIN, SPACING):
        assert np.array_equal(frames[axis], first + spacing * np.arange(frames.sizes[axis]))
    assert (frames.storage_norm, frames.storage_bound, frames.run_tolerance) == ("l2", 1e-3, 1e-3)
    assert np.linalg.norm(frames[1] - (START + 4)) <= 1e-3 * np.linalg.norm(START + 4)
    assert labelled(out, ODD_NAME, "--frame=4").time == 4 * DT


def test_only_an_array_on_the_described_grid_is_in_metres(out: Path) -> None:
    field, layer = labelled(out, "x"), labelled(out, "layer")
    assert np.array_equal(field, START + 6) and field.time == 6 * DT and field.storage_bound == 0
    assert field.dims == ("x_", "y", "z") and field.y[1] == 20
    assert list(layer.y) == [0, 1, 2, 3, 4] and "units" not in layer.y.attrs
    assert labelled(out, "layer", "--spacing=1,3,2").y[1] == 3


def test_xarray_and_segyio_get_the_traces_with_their_positions(out: Path, tmp_path: Path) -> None:
    wanted = np.arange(1, 7)[:, None] + [0, 60]
    traces = labelled(out, "traces")
    assert np.array_equal(traces, wanted) and np.allclose(traces.time, DT * np.arange(1, 7))
    assert np.array_equal(np.transpose([traces.x, traces.y, traces.z]), RECEIVERS)
    export(out, tmp_path / "a.SGY")
    with segyio.open(tmp_path / "a.SGY", ignore_geometry=True) as file:
        assert np.array_equal(file.trace.raw[:].T, wanted)
        assert np.allclose(file.samples, 1e3 * traces.time) and b"within 0.002" in file.text[0]
        field = segyio.TraceField
        for header, (x, y, z) in zip(file.header, RECEIVERS):
            stored = [header[each] for each in (field.GroupX, field.GroupY, field.SourceDepth,
                                                field.ReceiverGroupElevation)]
            assert np.allclose(np.divide(stored, -header[field.SourceGroupScalar]), [x, y, 9, -z],
                               0, 0.005)
            assert header[field.offset] == round(np.hypot(x, y))


def in_paraview(path: Path, version: int) -> list[Any]:
    reader = ["vtkIOXdmf2", "vtkXdmfReader"] if version == 2 else ["vtkIOXdmf3", "vtkXdmf3Reader"]
    return [json.loads(line)
            for line in run([PYTHON, "-c", PARAVIEW, *reader, path]).stdout.splitlines()]


@needs_paraview
@pytest.mark.parametrize("version", [2, 3])
def test_paraview_gets_each_frame_in_its_place(out: Path, tmp_path: Path, version: int) -> None:
    path = tmp_path / "it's <a> & é.xdmf"
    export(out, path, "--item", ODD_NAME)
    frames, read = labelled(out, ODD_NAME), in_paraview(path, version)
    assert len(read) == len(frames)
    for (time, bounds, name, values), frame in zip(read, frames):
        assert (time, name) == (pytest.approx(float(frame.time)), ODD_NAME)
        assert bounds == [-100, -50, 0, 80, 2.5, 17.5]
        assert np.array_equal(values, frame.values.ravel("F"))


def test_a_name_stays_text_in_xdmf_and_its_values_replace_no_other_export(out: Path,
                                                                          tmp_path: Path) -> None:
    (tmp_path / "u.h5").write_text("mine")
    export(out, tmp_path / "u.xdmf", "--item", ODD_NAME)
    names = {each.get("Name") for each in ElementTree.parse(tmp_path / "u.xdmf").iter("Attribute")}
    assert names == {ODD_NAME} and (tmp_path / "u.h5").read_text() == "mine"
    assert xarray.load_dataset(tmp_path / "u.xdmf.h5")["values"].dims == ("time", "z", "y", "x")


@pytest.mark.parametrize("name, options, words", [
    ("a.sgy", "--item=x", "only traces"), ("a.sgy", "--frame=2", "no frames"),
    ("a.xdmf", "--item=traces", "only arrays"), ("a.xdmf", "--item=pairs", "complex"),
    ("a:b.xdmf", "--item=x", "colon"), ("a.vtk", "--item=x", "End the name"),
    ("a.sgy", "--dt=0", "over 0"), ("a.sgy", "--dt=nan", "over 0"), ("a.sgy", "--dt=2ms", "--dt"),
    ("a.h5", "--spacing=1,2", "three"), ("a.h5", "--spacing=1,2,-3", "three"),
    ("a.sgy", "--format=hdf5", "cannot hold")])
def test_a_refusal_leaves_the_earlier_file(out: Path, tmp_path: Path, name: str, options: str,
                                           words: str) -> None:
    (tmp_path / name).write_text("mine")
    assert words in export(out, tmp_path / name, options, code=64)
    assert [(each.name, each.read_text()) for each in tmp_path.iterdir()] == [(name, "mine")]


def test_any_start_may_add_the_description_or_drop_it(tmp_path: Path) -> None:
    out = tmp_path / "out"
    solve(out, 2, "bare")
    assert "Give --dt" in export(out, tmp_path / "a.sgy", code=64)
    export(out, tmp_path / "a.sgy", "--dt=0.0025")
    with segyio.open(tmp_path / "a.sgy") as file:
        assert list(file.samples) == [0, 2.5, 5] and list(file.trace[0]) == [0, 1, 2]
    solve(out, 4, "dict(axes='zyx', receivers_m=[(1, 2, 3)])")
    assert labelled(out, "layer").dims == ("z", "y", "x")
    assert "described 1 receivers and recorded 2" in export(out, tmp_path / "a.sgy")
    solve(out, 6, "bare", "unbounded")
    traces = labelled(out, "traces")
    assert traces.dims == ("step", "receiver") and list(traces[:, 0]) == [1, 2, 3, 4, 5, 6]
    assert traces.run_tolerance == np.inf and "NO BOUND" in traces.error_bound


@pytest.mark.parametrize("mistake", [
    "spacing_m=(1, 0, 1)", "axes='xxz'", "dt_s=-1", "receivers_m=[(0, np.nan, 0)]"])
def test_a_bad_description_is_refused_at_once(tmp_path: Path, mistake: str) -> None:
    assert "describe: " in solve(tmp_path / "out", 2, f"dict({mistake})", code=64)
    assert not list(tmp_path.rglob("*.piece"))


def test_fortran_describes_its_arrays_in_its_own_order(tmp_path: Path) -> None:
    mpirun([BUILD / "test-bin/fortran_geometry", tmp_path], (1,))
    u, traces = labelled(tmp_path, "u"), labelled(tmp_path, "traces")
    assert u.dims == ("z", "y", "x") and (u == u.x + 10 * u.y + 100 * u.z).all() and u.time == 1
    assert (traces.x, traces.y, traces.z, traces.source_y_m) == (1, 2, 3, 6)


def test_fortran_keeps_its_order_with_no_description(tmp_path: Path) -> None:
    mpirun([BUILD / "test-bin/fortran_geometry", tmp_path, "bare"], (1,))
    u = labelled(tmp_path, "u", "--spacing=1,2,3")
    assert (u - u[0, 0, 0] == u.x + 10 * u.y + 100 * u.z).all()


def test_the_axes_may_be_named_afterwards(out: Path) -> None:
    layer = labelled(out, "layer", "--axes=zyx", "--spacing=1,2,3")
    assert layer.dims == ("z", "y", "x") and (layer.z[-1], layer.x[-1]) == (15, 1)


@pytest.mark.parametrize("ending", ["nc", "h5"])
def test_xarray_finds_a_complex_array(out: Path, tmp_path: Path, ending: str) -> None:
    export(out, tmp_path / f"a.{ending}", "--item=pairs")
    pairs = xarray.load_dataset(tmp_path / f"a.{ending}")["pairs"]
    assert pairs.dims == ("x", "y", "z") and (pairs.values.view("c8") == START).all()


@pytest.mark.parametrize("gap_m, remark", [(2e-3, False), (2e-4, False), (3e-5, True)])
def test_segy_keeps_close_receivers_apart_or_says_so(tmp_path: Path, gap_m: float,
                                                     remark: bool) -> None:
    solve(tmp_path / "out", 2, f"dict(receivers_m=[(1, 0, 0), (1 + {gap_m}, 0, 0)])")
    assert ("coordinates" in export(tmp_path / "out", tmp_path / "a.sgy")) == remark
    with segyio.open(tmp_path / "a.sgy", ignore_geometry=True) as file:
        x_m = file.attributes(81)[:] / -file.attributes(71)[:]
    assert remark or x_m[1] - x_m[0] == pytest.approx(gap_m)


@pytest.mark.parametrize("names", [["a.npy"], ["a.xdmf", "a.xdmf.h5"]])
def test_a_write_that_fails_late_leaves_the_earlier_files(out: Path, tmp_path: Path,
                                                          names: list[str]) -> None:
    (tmp_path / "late.c").write_text(
        f"int syncs; int fsync(int file) {{ return ++syncs == {len(names)} ? -1 : 0; }}")
    run(["cc", "-shared", "-fPIC", tmp_path / "late.c", "-o", tmp_path / "late.so"])
    for name in names:
        (tmp_path / name).write_text("earlier")
    run(["env", f"LD_PRELOAD={tmp_path}/late.so", BUILD / "bin/sbx", "export", out, "--out",
         tmp_path / names[0]], 70)
    assert {(tmp_path / name).read_bytes() for name in names} == {b"earlier"}


def test_an_export_reads_each_piece_once(tmp_path: Path) -> None:
    solve(tmp_path / "out", 400)
    stored = sum(file.stat().st_size for file in (tmp_path / "out").rglob("*") if file.is_file())
    # A shell's counts include those of the children that it has waited for.
    counts = run(["sh", "-c", '"$@" >/dev/null && cat /proc/$$/io', "sh", BUILD / "bin/sbx",
                  "export", tmp_path / "out", "--item", ODD_NAME, "--out", tmp_path / "a.npy"])
    calls = dict(line.split(": ") for line in counts.stdout.splitlines())
    assert np.load(tmp_path / "a.npy").shape == (200, 6, 5, 4)
    assert int(calls["rchar"]) < 3 * stored + 200_000 and int(calls["syscw"]) < 2 * 200 + 50


def test_the_export_of_sbx_wave_has_the_traces_of_its_own_gather(tmp_path: Path) -> None:
    out = tmp_path / "out"
    keys = solver.small_shot(checkpoint_every_steps=40, checkpoint_copies=1)
    solver.solve(solver.write_run(tmp_path, keys), out, [1], steps=40)
    export(out, tmp_path / "a.sgy")
    with segyio.open(tmp_path / "a.sgy", ignore_geometry=True) as ours, \
            segyio.open(out / "traces.sgy") as own:
        assert np.array_equal(ours.trace.raw[:], own.trace.raw[:])
        assert np.array_equal(ours.samples, own.samples)
        x = segyio.TraceField.GroupX
        assert np.array_equal(ours.attributes(x)[:], own.attributes(x)[:])
    assert list(labelled(out, "wave").step) == [40, 39]


def test_a_complex_series_of_0_7_is_within_its_stated_bound(tmp_path: Path) -> None:
    """That release stored one frame of random phases, under an absolute bound of 1e-3."""
    run(["tar", "-C", tmp_path, "-xf",
         Path(__file__).with_name("complex_series_of_0_7.tar.xz")])
    export(tmp_path / "out", tmp_path / "movie.h5", "--item", "movie")
    with pytest.importorskip("h5py").File(tmp_path / "movie.h5") as file:
        error = abs(file["movie"][0] - np.load(tmp_path / "truth.npy")).max()
        assert 1e-3 < error <= file["movie"].attrs["storage_bound"] < 1.42e-3


def test_an_export_holds_only_some_of_the_traces(tmp_path: Path) -> None:
    out, receivers, steps = tmp_path / "out", 2500, 4000
    keys = solver.small_shot(
        steps=steps, checkpoint_every_steps=500, positions="exact", dt_s=0.001, precision="float64",
        receivers_m=[[n % 300 + 0.5, n % 77 + 100.0, 90.0] for n in range(receivers)])
    solver.solve(solver.write_run(tmp_path, keys), out, [2])

    def peak_bytes(*words: str | Path) -> int:
        return 1024 * int(run([PYTHON, "-Sc", PEAK, BUILD / "bin/sbx", *words]).stdout.split()[-1])

    idle = peak_bytes("ls", out)
    for name in "all.npy", "all.sgy":
        peak = peak_bytes("export", out, "--item", "traces", "--out", tmp_path / name)
        assert peak - idle < 8 * receivers * steps
    assert np.array_equal(np.load(tmp_path / "all.npy"), np.load(out / "traces.npy"))
    with segyio.open(tmp_path / "all.sgy", ignore_geometry=True) as file:
        assert np.array_equal(file.trace.raw[:].T, np.load(out / "traces.npy").astype("f4"))
    assert not list(tmp_path.glob("all.*.*"))
