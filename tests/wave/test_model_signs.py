"""Files as h5py, netCDF4, MATLAB and segyio save them: each is read rightly, or is refused with
keys that then give the right model. The grid is a cube, so that its shape hides any mistake."""
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import h5py
import netCDF4
import numpy as np
import pytest
import segyio

from tests.wave.solver import BAD_INPUT, Array, Keys, refusal, small_shot, solve, start, write_run

N = 8
KEYS = small_shot(grid=[N] * 3, spacing_m=[20.0] * 3, steps=30, boundary={"kind": "periodic"},
                  receivers_m=[[0.0, 20.0, 40.0], [140.0, 60.0, 100.0]],
                  sources=[{"position_m": [40.0, 60.0, 80.0], "peak_hz": 30.0, "delay_s": 0.02,
                            "amplitude": 1e9}])
V = np.random.RandomState(2).randint(1600, 4000, [N] * 3).astype("f4")
V[..., :2] = 1500
UP = V[..., ::-1]
AT = 20.0 * np.arange(N)
ELEVATION = AT - AT[-1]
X, Y, Z = np.meshgrid(AT, AT, AT, indexing="ij")
HILL = np.zeros((N, N, 1))
HILL[3, 4] = 15
Writer = Callable[[Path], object]
BOTTOM, ZYX = {"z_starts_at": "bottom"}, {"axes": "zyx"}
TOP = {"z_starts_at": "top"}
AS_STORED = {"units": "m/s"}
ANY_SPACING, ANY_GAPS = {"spacing": "ignored"}, {"gaps": "ignored"}
ANY_OTHERS = {"other_attributes": "ignored"}


def h5(items: Keys, **attributes: object) -> Writer:
    """A key "path@name" is an attribute, and so are the others, of the first item."""
    def write(path: Path) -> None:
        with h5py.File(path, "w") as file:
            for key, value in items.items():
                name, _, attribute = key.partition("@")
                (file[name or "/"].attrs if attribute else file)[attribute or name] = value
            file[next(iter(items))].attrs.update(attributes)
    return write


def nc(kind: str = "NETCDF4", **variables: tuple[str, Array, Keys]) -> Writer:
    def write(path: Path) -> None:
        with netCDF4.Dataset(path, "w", format=kind) as file:
            for name, (dimensions, values, about) in variables.items():
                for dimension, n in zip(dimensions.split(), values.shape):
                    if dimension not in file.dimensions:
                        file.createDimension(dimension, n)
            for name, (dimensions, values, about) in variables.items():
                file.createVariable(name, values.dtype, dimensions.split())[:] = values
                file[name].setncatts(about)
    return write


def beside(write: Writer, **others: Writer) -> Writer:
    return lambda path: [other(path.with_name(name)) for name, other in others.items()] + [
        write(path)]


def links(**items: object) -> Writer:
    def write(path: Path) -> None:
        with h5py.File(path, "w") as file:
            file.update(items)
    return write


def written(part: Any, **options: object) -> Writer:
    def write(path: Path) -> None:
        with h5py.File(path, "w") as file:
            file.create_dataset("vp", V.shape, "f4", fillvalue=1500, **options)[part] = V[part]
    return write


def virtual(**tiles: Any) -> Writer:
    def write(path: Path) -> None:
        layout = h5py.VirtualLayout(V.shape, "f4")
        for name, part in tiles.items():
            layout[part] = h5py.VirtualSource(name, "vp", shape=V[part].shape)
        with h5py.File(path, "w") as file:
            file.create_virtual_dataset("vp", layout, fillvalue=1500)
    return write


def window(path: Path) -> None:
    """Its source is in its own file, by another name than the run's."""
    layout = h5py.VirtualLayout(V.shape, "f4")
    layout[:] = h5py.VirtualSource(f"./{path.name}", "survey", shape=(2 * N, N, N))[N:]
    with h5py.File(path, "w") as file:
        file["survey"] = np.concatenate([UP, V])
        file.create_virtual_dataset("vp", layout, fillvalue=1500)


def copied(path: Path) -> None:
    write = nc(vp=("z y x", V.T, {}), x=("x", AT, {}), y=("y", AT, {}), z=("z", AT, {}))
    write(path.with_name("a"))
    with h5py.File(path.with_name("a")) as source, h5py.File(path, "w") as file:
        source.copy("/", file, "model")


def segy(fields: Callable[[int, int], dict[int, int]]) -> Writer:
    def write(path: Path) -> None:
        segyio.tools.from_array3D(path, V, dt=20_000, format=5)
        with segyio.open(path, "r+") as file:
            for trace, (i, j) in enumerate(np.ndindex(N, N)):
                file.header[trace].update(fields(i, j))
    return write


def described(values: Array, z: Array, text: str) -> Writer:
    return nc(vp=("x y z", values, {}), z=("z", z, {"long_name": text}))


PROSE = "A model of the survey, from the third pass of tomography, smoothed and merged. " * 40
CRUST = nc(vp=("z y x", UP.T, {}), z=("z", AT, {"positive": "up"}))
WRAPPED = (179.9 + AT / 1000 + 180) % 360 - 180
MATLAB = {"MATLAB_class": np.bytes_("double")}
HALVES = virtual(west=np.s_[:4], east=np.s_[4:])
READ: dict[str, tuple[Writer, Keys]] = {
    "notes.h5": (h5({"vp": V, "@title": "Ocean bottom survey", "@dt": 0.004, "@version": 2},
                    units="m/s", description="P speed on (x, y, z)"), ANY_OTHERS),
    "agreeing.h5": (h5({"vp": V, "dz": 20.0, "@extent": [0, 140] * 3}, spacing=[0.02] * 3, dx=20,
                       origin=[-70, -70, 0], axes=["x", "y", "z"], positive="down"), {}),
    "of_the_run.h5": (h5({"vp": V}, space_order=8, snapshot_interval=50, azimuth=32.5,
                         receiver_spacing=12.5, byte_order="little",
                         description="The deepest layer is salt"), ANY_OTHERS),
    "film.h5": (h5({"vp": V, "@history": "a film at 30 fps", "@movie_units": "fps"},
                   description="Vp over some kms of shelf"), ANY_OTHERS),
    "surface.sgy": (segy(lambda i, j: {41: 100 + i, 45: 100 + j, 53: 200, 57: 200}), {}),
    "units_agree.h5": (h5({"vp": V}, dx_km=0.02, dy=20, dy_units="m", long_name="Vp (m/s)"), {}),
    "survey.h5": (h5({"model/vp": V, "receivers/x": AT[:5], "wells/a/depth": AT[:3],
                      "model/wavelet": np.sin(AT), "model/source_depth": 30.0}), {}),
    "grid_group.h5": (h5({"vp": UP[::-1], "grid/x": AT[::-1], "grid/elevation": ELEVATION}), {}),
    "edges.h5": (h5({"vp": UP, "z_edges": 20.0 * np.arange(-N, 1)}), BOTTOM),
    "meshgrid.h5": (h5({"vp": UP.T, "X": X.T, "Y": Y.T, "Z": Z.T - AT[-1]}), BOTTOM),
    "vectors.mat": (h5({"vp": UP.T, "x": AT[None], "elevation": ELEVATION[:, None]}, **MATLAB),
                    ZYX),
    "soft.h5": (h5({"a/b/vp": UP, "a/b/elevation": AT, "vp": h5py.SoftLink("a/b/vp")}),
                {"dataset": "vp"}),
    "external.h5": (beside(links(vp=h5py.ExternalLink("crust", "vp")), crust=CRUST), {}),
    "external_group.h5": (beside(links(earth=h5py.ExternalLink("crust", "/")), crust=CRUST),
                          {"dataset": "earth/vp"}),
    "each_node.nc": (nc(z=("z y x", Z.T, {"positive": "up"}), vp=("z y x", UP.T, {})), {}),
    "curvilinear.nc": (nc(vp=("k j i", V.T[:, ::-1], {"coordinates": "east north"}),
                          east=("j i", X[..., 0].T, {}), north=("j i", -Y[..., 0].T, {})), {}),
    "topography.nc": (nc(vp=("x y z", V, {}), z=("z", AT, {}),
                         elevation=("x y", HILL[..., 0], {})), TOP),
    "wrapped.nc": (nc(vp=("lon lat z", V, {}), lon=("lon", WRAPPED, {})), ANY_SPACING),
    "wrapped_west.nc": (nc(vp=("lon lat z", V[::-1], {}), lon=("lon", WRAPPED[::-1], {})),
                        ANY_SPACING),
    "in_attributes.h5": (h5({"vp": UP}, elevation=ELEVATION), {}),
    "also_degrees.nc": (nc(vp=("x y z", V, {"coordinates": "lon"}), x=("x", AT, {}),
                           lon=("x y", X[..., 0] / 7e4, {})), {}),
    "linked_grid.h5": (beside(h5({"vp": UP, "grid": h5py.ExternalLink("axes", "/")}),
                              axes=h5({"elevation": ELEVATION})), {}),
    "counted.nc": (nc(vp=("i j k", V, {})), {}),
    "numbered.nc": (nc(vp=("dim_9 dim_10 dim_11", V, {})), {}),
    "phony.nc": (nc(vp=("phony_dim_1 phony_dim_2 phony_dim_0", V, {})), {}),
    "acoustic.h5": (h5({"constant_density/vp": V, "@title": "A survey", "@version": 2}), {}),
    "titled.h5": (h5({"vp": V, "@title": "Marmousi2 in 3D"}), {}),
    "signed.h5": (h5({"velocity": V, "@author": "A. N. Other", "@history": "smoothed"}), {}),
    "band.h5": (h5({"Band1": V}, long_name="P-wave velocity"), {}),
    "sea.h5": (h5({"svp": V}, standard_name="speed_of_sound_in_sea_water"), {}),
    "long_notes.h5": (h5({"vp": V, "@history": PROSE * 20, "@blob": "Ab" * 9999 + "b" * 99999},
                         description=PROSE + "Values are in m/s; dz = 20"), ANY_OTHERS),
    "over_base.nc": (described(UP, AT, "Model level height above the base"), {}),
    "under_ground.nc": (described(UP, ELEVATION, "offset from the ground elevation"), {}),
    "chunks.h5": (written(np.s_[:], chunks=(3, 3, 3), compression="gzip"), ANY_GAPS),
    "tiles.h5": (beside(HALVES, west=h5({"vp": V[:4]}), east=h5({"vp": V[4:]})), {}),
    "window.h5": (window, {"dataset": "vp"}),
    "no_gaps.h5": (h5({"vp": V, "mask": V > 0}, nodata=9999), {"dataset": "vp"}),
    "turned.sgy": (segy(lambda i, j: {181: 5000 + 12 * i - 16 * j, 185: 16 * i + 12 * j}), {}),
}
# What the message names, and the keys that settle it.
SETTLED: dict[str, tuple[Writer, str, Keys]] = {
    "height_from_0.nc": (nc(vp=("z y x", UP.T, {}), z=("z", AT, {})), "z runs", BOTTOM),
    "plain_z.h5": (h5({"c": V, "z": AT}), "z runs", TOP),
    "negative_z.h5": (h5({"c": UP, "z": ELEVATION}), "z runs", BOTTOM),
    "water.h5": (written(np.s_[:]), "fill value", ANY_GAPS),
    "no_top.h5": (written(np.s_[..., 2:], chunks=V.shape), "fill value", ANY_GAPS),
    "pitch.h5": (h5({"vp": V}, pitch=10.0), "pitch", ANY_OTHERS),
    "pitch_beside.h5": (h5({"vp": V, "pas": [10.0] * 3}), "pas", ANY_OTHERS),
    "in_prose.h5": (h5({"vp": V, "@comment": "one value every 10 m"}), "comment", ANY_OTHERS),
    "time_in_prose.h5": (h5({"vp": V}, description="in two-way time"), "two-way", ANY_OTHERS),
    "step_in_prose.h5": (h5({"vp": V}, comment="grid step is 12.5"), "12.5", ANY_OTHERS),
    "samples.h5": (h5({"vp": V}, samples=AT / 2), "samples", ANY_OTHERS),
    "domain.h5": (h5({"vp": V, "@domain": "time"}), "domain", ANY_OTHERS),
    "first_axis.h5": (h5({"vp": V.T}, first_axis="depth"), "first_axis", ZYX | ANY_OTHERS),
    "under_datum.nc": (described(V, AT, "distance below ground elevation"), "z runs", TOP),
    "cell_height.nc": (described(V, AT, "cell centres; cell height 20 m"), "z runs", TOP),
    "high_datum.nc": (described(V, AT, "from the datum, 350 m above sea level"), "z runs", TOP),
    "height_below.nc": (described(V, AT, "height below datum"), "z runs", TOP),
    "over_depth.nc": (described(UP, AT, "distance up from the greatest depth"), "z runs", BOTTOM),
    "late_unit.h5": (h5({"vp": V}, description=PROSE + "Values are in ft/s"), "description",
                     AS_STORED),
    "late_step.h5": (h5({"vp": V}, description=PROSE + "dz = 10"), "dz", ANY_SPACING | ANY_OTHERS),
    "packed_beside.h5": (h5({"vp": V, "scale_factor": 2.0}), "scale_factor", AS_STORED),
    "packed_oddly.h5": (h5({"vp": V}, ScaleFactor=2.0), "ScaleFactor", AS_STORED),
    "offset.h5": (h5({"vp": V.astype("u2"), "@offset": 1000}), "offset", AS_STORED),
    "site_in_feet.h5": (h5({"vp": V, "depth": AT / 0.3048, "depth@units": "ft"}), "ft", AS_STORED),
    "named_in_feet.h5": (h5({"vp_ft_s": V}), "vp_ft_s", AS_STORED),
    "in_time.h5": (h5({"vp": V, "x": AT, "y": AT, "time": AT / 5000}), "in depth", ANY_SPACING),
    "order.h5": (h5({"vp": V.T}, dims=["depth", "y", "x"]), "dims", ZYX),
    "described.h5": (h5({"vp": V.T, "@comment": "stored as (nz, ny, nx)"}), "comment", ZYX),
    "cube.mat": (h5({"vp": V.T}, **MATLAB), "MATLAB", ZYX),
    "foreign.nc": (nc(vp=("tiefe nord ost", V.T, {})), "tiefe", ZYX),
    "rows_first.nc": (nc(vp=("j i k", V.swapaxes(0, 1), {})), '"j", "i"', {"axes": "yxz"}),
    "counted_down.nc": (nc(vp=("n3 n2 n1", V.T, {})), "n3", ZYX),
    "copied.h5": (copied, "(lost)", ZYX | TOP),
    "labelled_feet.nc": (nc(vp=("x y depth", V, {}), x=("x", AT, {"long_name": "x (ft)"})),
                         "x has steps", ANY_SPACING),
    "labelled_miles.nc": (nc(vp=("x y depth", V, {}), x=("x", AT, {"long_name": "x [miles]"})),
                          "x has steps", ANY_SPACING),
    "remarked.h5": (h5({"vp": V, "x": AT, "x@comment": "500 m west of the well",
                        "@coordinate_units": "ft"}), "x has steps", ANY_SPACING),
    "numbered_lines.nc": (nc(vp=("iline xline depth", V, {"coordinates": "cdp_x"}),
                             iline=("iline", 100 + AT / 20, {}),
                             cdp_x=("iline xline", 1.25 * X[..., 0], {"units": "m"})),
                          "cdp_x has steps", ANY_SPACING),
    "step.h5": (h5({"vp": V}, dz=10), "dz", ANY_SPACING),
    "step_in_feet.h5": (h5({"vp": V}, dx_ft=20), "dx_ft", ANY_SPACING),
    "steps_in_feet.h5": (h5({"vp": V}, spacing=[20] * 3, spacing_units="ft"), "spacing",
                         ANY_SPACING),
    "step_in_metres.h5": (h5({"vp": V}, dz_m=0.02), "dz_m", ANY_SPACING),
    "uom.h5": (h5({"vp": V}, uom="ft/s"), "uom", {"units": "m/s"}),
    "long_name.h5": (h5({"vp": V}, long_name="Vp (ft/s)"), "long_name", {"units": "m/s"}),
    "steps.h5": (h5({"m/vp": V, "m/spacing": [20, 20, 5]}), "spacing", ANY_SPACING),
    "extent.h5": (h5({"vp": V, "@zmin": 0, "@zmax": 70}), "zmax", ANY_SPACING),
    "falling.h5": (h5({"vp": UP}, dz=-20), "dz", BOTTOM | ANY_SPACING),
    "origin.h5": (h5({"vp": UP}, origin=[0, 0, -140]), "origin", BOTTOM),
    "direction.h5": (h5({"m/vp": UP, "m@z_direction": "up"}), "z_direction", BOTTOM),
    "deepest.h5": (h5({"vp": UP}, note="The deepest plane is first"), "note", BOTTOM),
    "flag.h5": (h5({"vp": UP}, z_up=True), "z_up", BOTTOM),
    "json.h5": (h5({"vp": V}, metadata='{"name": "a", "dz": 10}'), "dz", ANY_SPACING | ANY_OTHERS),
    "text.h5": (h5({"vp": UP, "z_direction": "up"}), "z_direction", BOTTOM),
    "record.h5": (h5({"vp": V, "grid": np.array([(20, 5)], [("dx", "f8"), ("dz", "f8")])}), "dz",
                  ANY_SPACING),
    "points.h5": (h5({"vp": V, "xyz": np.stack([X, Y, Z], -1)}), "xyz",
                  {"x_starts_at": "west", "y_starts_at": "south", "z_starts_at": "top"}
                  | ANY_SPACING),
    "feet.h5": (h5({"vp": V, "depth": AT, "@length_unit": "ft"}), "steps of 20", ANY_SPACING),
    "speed_unit.h5": (h5({"vp": V, "@velocity_units": "ft/s"}), "ft/s", {"units": "m/s"}),
    "fps.h5": (h5({"vp": V, "@velocity_units": "fps"}), "fps", AS_STORED),
    "described_in_fps.h5": (h5({"vp": V}, long_name="P velocity in fps"), "in fps",
                            AS_STORED | {"dataset": "vp"}),
    "named_in_fps.h5": (h5({"vp_ftps": V}), "vp_ftps", AS_STORED),
    "speeds_in_feet.h5": (h5({"vp": V, "@vel_unit": "feet"}), "vel_unit", AS_STORED),
    "colatitude.nc": (nc(vp=("x colat z", V[:, ::-1], {}), colat=("colat", AT, {})), "colat",
                      {"y_starts_at": "north"}),
    "raster.h5": (h5({"vp": V[:, ::-1]}, GeoTransform="0 20 0 140 0 -20"), "GeoTransform",
                  {"x_starts_at": "west", "y_starts_at": "north", "z_starts_at": "top"}),
    "unknown_vector.h5": (h5({"vp": UP, "hoehe": ELEVATION}), "hoehe", BOTTOM),
    "far_vector.h5": (h5({"a/vp": UP, "b/elevation": AT}), "elevation", BOTTOM),
    "cropped.h5": (h5({"vp": UP, "elevation": ELEVATION[3:]}), "elevation", BOTTOM | ANY_SPACING),
    "lost_link.h5": (h5({"vp": UP, "z": h5py.ExternalLink("lost", "z")}), "/z",
                     BOTTOM | ANY_SPACING),
    "radius.nc": (nc(vp=("x y r", UP, {}), r=("r", 6e6 + AT, {})), "r runs", BOTTOM),
    "hill.nc": (nc(vp=("x y k", V, {"coordinates": "depth"}), depth=("x y k", Z + HILL, {})),
                "depth differs", ANY_SPACING),
    "rolled.nc": (nc(vp=("x y z", V, {}), x=("x", np.roll(AT, 3), {})), "neither rises",
                  {"x_starts_at": "west"} | ANY_SPACING),
    "dropped.nc": (nc(vp=("x y k", UP, {"coordinates": "height"})), "height is missing", BOTTOM),
    "lengths.nc": (nc(vp=("x y k", UP, {}), geopot=("x y k", Z - 140, {"units": "m"})), "geopot",
                   BOTTOM | {"dataset": "vp"}),
    "flags.nc": (nc(vp=("x y z", V, {"ancillary_variables": "qc"}),
                    qc=("x y z", (V > 3000).astype("i1"), {"flag_meanings": "good bad"})), "qc",
                 ANY_GAPS | {"dataset": "vp"}),
    "file_nodata.h5": (h5({"vp": V, "@nodata": 1500}), "missing", ANY_GAPS),
    "holes.h5": (written(np.s_[..., 2:], chunks=(4, 4, 2)), "never written", ANY_GAPS),
    "uncovered.h5": (beside(virtual(rock=np.s_[..., 2:]), rock=h5({"vp": V[..., 2:]})),
                     "never written", ANY_GAPS),
    "nodata.h5": (h5({"vp": V}, NoDataValue=1500), "missing", ANY_GAPS),
    "mask.h5": (h5({"vp": V, "valid": V > 1500}), "valid", ANY_GAPS | {"dataset": "vp"}),
    "interval.sgy": (segy(lambda i, j: {117: 20_000 - 10_000 * (i == 5)}), "byte 117", ANY_SPACING),
    "datum.sgy": (segy(lambda i, j: {53: 10 * i}), "byte 53", ANY_SPACING),
    "bent.sgy": (segy(lambda i, j: {181: 20 * i + 9 * (i == 4), 185: 20 * j}), "off an even grid",
                 ANY_SPACING),
    "skewed.sgy": (segy(lambda i, j: {181: 20 * i + 12 * j, 185: 16 * j}), "right angle",
                   ANY_SPACING),
    "sources.sgy": (segy(lambda i, j: {73: 25 * i, 77: 25 * j}), "25 m apart", ANY_SPACING),
    "dead.sgy": (segy(lambda i, j: {29: 1 + (j == 2)}), "dead", ANY_GAPS),
    "short.sgy": (segy(lambda i, j: {115: N - (i == 3)}), "byte 115", ANY_GAPS),
}
LACKING: dict[str, tuple[Writer, str]] = {
    "tile.h5": (beside(HALVES, west=h5({"vp": V[:4]})), "in east, which is missing"),
    "renamed.h5": (beside(HALVES, west=h5({"vp": V[:4]}), east=h5({"c": V[4:]})), "in east, which"),
    "packed_tile.h5": (beside(HALVES, west=h5({"vp": V[:4]}),
                              east=h5({"vp": V[4:] / 2}, scale_factor=2)), "scale_factor"),
    "link.h5": (links(vp=h5py.ExternalLink("crust", "vp")), "leads to crust:vp"),
    "half.h5": (written(np.s_[:4]), "never have been written"),
    "shallow.h5": (written(np.s_[..., :5], chunks=V.shape), "never have been written"),
}


def run(folder: Path, model: Keys) -> tuple[int, str]:
    """A file with no vertical coordinate, and no sign against it, has its top first."""
    process = start(write_run(folder, KEYS), folder / "out", [2], model=model)
    errors = process.communicate(timeout=120)[1]
    if "no coordinate says which end of z" in errors and "z_starts_at" not in model:
        return run(folder, model | TOP)
    return process.returncode, errors


def traces(folder: Path, model: Keys) -> bytes:
    code, errors = run(folder, model)
    assert code == 0, errors
    return (folder / "out/traces.npy").read_bytes()


@pytest.fixture(scope="module")
def truth(tmp_path_factory: pytest.TempPathFactory) -> bytes:
    folder = tmp_path_factory.mktemp("truth")
    np.save(folder / "truth.npy", V)
    return traces(folder, {"file": "truth.npy"})


@pytest.mark.parametrize("name", READ)
def test_it_is_read(tmp_path: Path, truth: bytes, name: str) -> None:
    write, keys = READ[name]
    write(tmp_path / name)
    assert traces(tmp_path, {"file": name, **keys}) == truth


@pytest.mark.parametrize("name", SETTLED)
def test_the_keys_that_a_refusal_names_settle_it(tmp_path: Path, truth: bytes, name: str) -> None:
    write, cause, keys = SETTLED[name]
    write(tmp_path / name)
    model = {"file": name}
    code, errors = run(tmp_path, model | ({"dataset": "vp"} if "dataset" in keys else {}))
    assert code == BAD_INPUT and cause in errors
    assert any(f"model.{key}" in errors for key in keys)
    assert traces(tmp_path, model | keys) == truth


@pytest.mark.parametrize("path, about", [
    ("slowness", {}), ("velocity_model/rho", {}), ("density/values", {}),
    ("Band1", {"long_name": "Bulk density"}), ("vs", {"units": "m/s"}), ("traveltime", {}),
    ("v", {"long_name": "S-wave velocity"}), ("shear/velocity", {}), ("c44", {}), ("marmousi", {}),
    ("model", {"long_name": "constant density model"}), ("vp", {"long_name": "1 / slowness"}),
    ("velocity", {"phase": "S"})])
def test_a_lone_array_must_be_named_unless_it_is_called_the_sound_speed(
        tmp_path: Path, truth: bytes, path: str, about: Keys) -> None:
    h5({path: V}, **about)(tmp_path / "rock.h5")
    code, errors = run(tmp_path, {"file": "rock.h5"})
    assert code == BAD_INPUT and f'model.dataset = "/{path}"' in errors
    assert traces(tmp_path, {"file": "rock.h5", "dataset": f"/{path}"} | ANY_OTHERS) == truth


@pytest.mark.parametrize("name", LACKING)
def test_missing_data_is_named(tmp_path: Path, name: str) -> None:
    write, cause = LACKING[name]
    write(tmp_path / name)
    code, errors = run(tmp_path, {"file": name, "dataset": "vp"})
    assert code == BAD_INPUT and cause in errors, errors


def test_thousands_of_other_datasets_cost_little(tmp_path: Path, truth: bytes) -> None:
    with h5py.File(tmp_path / "survey.h5", "w", libver="latest") as file:
        file.update({"vp": V} | {f"shots/{shot}": np.zeros((N, 2)) for shot in range(5000)})
    began = time.monotonic()
    assert traces(tmp_path, {"file": "survey.h5"}) == truth
    assert time.monotonic() - began < 20


def test_a_line_of_segy_is_refused_with_the_keys_that_lay_it_along_x(tmp_path: Path) -> None:
    segyio.tools.from_array3D(tmp_path / "line.sgy", V[:1], dt=20_000, format=5)
    run_file = write_run(tmp_path, KEYS | {"model_grid": [N, 1, N], "model": {"file": "line.sgy"}})
    assert "model.inline_byte = 193" in refusal(start(run_file, tmp_path / "out", [1]))
    out = solve(run_file, tmp_path / "out", [1],
                model={"file": "line.sgy", "inline_byte": 193, "crossline_byte": 189})
    assert np.allclose(np.load(out / "slice.npy")[1], V[0])
