"""What a model file says of itself is honoured, or the file is refused with the cause."""
import struct
from collections.abc import Callable
from pathlib import Path
from typing import Any

import h5py
import netCDF4
import numpy as np
import pytest

from tests.wave.solver import (Array, Keys, reference, refusal, relative_error, rough_speeds,
                               small_shot, solve, start, write_run)

KEYS = small_shot(steps=40, precision="float64", positions="nearest")
SPEEDS = rough_speeds(KEYS["grid"]).astype("f8")
X, Y, Z = (h * np.arange(n) for h, n in zip(KEYS["spacing_m"], KEYS["grid"]))
Writer = Callable[[Path], object]
Axis = tuple[str, Array | None, Keys]
PLAIN: list[Axis] = [("x", None, {}), ("y", None, {}), ("z", None, {})]
CLASSIC = "NETCDF3_CLASSIC"
TOP = {"z_starts_at": "top"}


def netcdf(values: Array, axes: list[Axis] = PLAIN, kind: str = "NETCDF4",
           unwritten: int = 0, lost_bytes: int = 0, **attributes: object) -> Writer:
    def write(path: Path) -> None:
        with netCDF4.Dataset(path, "w", format=kind) as file:
            file.title = "A test"
            for (name, at, about), n in zip(axes, values.shape):
                file.createDimension(name, n)
                if at is not None:
                    file.createVariable(name, "f4", name)[:] = at
                    file[name].setncatts(about)
            speeds = file.createVariable("vp", values.dtype, [name for name, _, _ in axes])
            speeds[unwritten:] = values[unwritten:]
            speeds.setncatts(attributes)
        path.write_bytes(path.read_bytes()[:-lost_bytes or None])
    return write


def labelled(values: Array, labels: list[str]) -> Writer:
    def write(path: Path) -> None:
        with h5py.File(path, "w") as file:
            for dimension, label in zip(file.create_dataset("vp", data=values).dims, labels):
                dimension.label = label
    return write


def auxiliary(values: Array, name: str, at: Array, kind: str = "NETCDF4", listed: bool = True,
              index: Array | None = None, of_file: Keys = {}, **about: object) -> Writer:
    """The vertical dimension is k, and `at` is another variable."""
    def write(path: Path) -> None:
        netcdf(values, [*PLAIN[:2], ("k", index, {})], kind)(path)
        with netCDF4.Dataset(path, "a") as file:
            file.createVariable(name, "f8", ("x", "y", "k")[-at.ndim:])[:] = at
            file[name].setncatts(about)
            file.setncatts(of_file)
            file["vp"].setncatts({"coordinates": name} if listed else {})
    return write


def vertical(values: Array, name: str, at: Array | None, **about: object) -> Writer:
    return netcdf(values, [*PLAIN[:2], (name, at, about)])


def plain(compression: str | None = None, **datasets: Array) -> Writer:
    def write(path: Path) -> None:
        with h5py.File(path, "w") as file:
            for name, values in datasets.items():
                file.create_dataset(name, data=values, compression=compression)
    return write


def segy(head: dict[int, tuple[str, float]] = {},
         fields: Callable[[int, int], dict[int, tuple[str, int]]] = lambda i, j: {},
         lines: tuple[int, int] = (189, 193), by_crossline: bool = False, offsets: int = 1,
         values: Array = SPEEDS.astype(">f4"), texts: bytes = b"", extension: bytes = b"",
         trailer: bytes = b"") -> Writer:
    def header(size: int, items: dict[int, Any]) -> bytes:
        data = bytearray(size)
        for byte, (code, value) in items.items():
            struct.pack_into(">" + code, data, byte - 1, value)
        return bytes(data)

    columns = sorted(np.ndindex(17, 15), key=lambda c: c[::-1] if by_crossline else c)
    traces = b"".join(
        header(240, {115: ("H", 20), lines[0]: ("i", 5 + i), lines[1]: ("i", 2 * j),
                     **fields(i, j)}) + extension + values[i, j].tobytes()
        for i, j in columns for _ in range(offsets))
    first = header(3600, {3217: ("H", 15_000), 3221: ("H", 20), 3225: ("H", 5), **head})
    return lambda path: path.write_bytes(first + texts + traces + trailer)


def with_value(value: float, dtype: str) -> Array:
    values = SPEEDS.astype(dtype)
    values[3, 2, 1] = value
    return values


REVISION_1: dict[int, tuple[str, float]] = {3501: ("B", 1)}
REVISION_2 = {3501: ("B", 2)}
RISING = SPEEDS[..., ::-1]
HALF = {205: ("i", 5), 209: ("h", -1)}
LAID_OUT = segy({**REVISION_2, 3502: ("B", 1), 3505: ("h", 1)}, lines=(193, 189),
                texts=b"((SEG:Layout))\r\n<segy-layout>".ljust(3200))
GOOD: list[tuple[Keys, Writer]] = [
    ({"file": "depth_first.nc"}, netcdf(SPEEDS.T / 1000, [
        ("depth", Z / 1000, {"units": "km"}), ("northing", Y + 5e6, {"units": "m"}),
        ("easting", X, {})], units="km.s-1")),
    ({"file": "classic.nc"}, netcdf(SPEEDS.transpose(1, 2, 0)[::-1, ::-1], [
        ("a", Y[::-1], {"axis": "Y"}), ("b", 70 - Z[::-1], {"positive": "up"}), ("c", None, {})],
        CLASSIC, units="meters per second")),
    ({"file": "elevation.nc", "z_starts_at": "top"},
     netcdf(SPEEDS, [*PLAIN[:2], ("z", -Z, {})], "NETCDF3_64BIT_DATA")),
    ({"file": "unsigned.nc", **TOP}, netcdf((SPEEDS * 16).astype("u2").view("i2"), PLAIN, CLASSIC,
                                            _Unsigned="true", scale_factor=1 / 16)),
    ({"file": "in_range.nc", **TOP},
     netcdf(SPEEDS, valid_range=[1500, 4000], missing_value=[-1, -2])),
    ({"file": "degrees.nc", "spacing": "ignored", **TOP},
     netcdf(SPEEDS, [("lon", X / 1e5, {"units": "degrees_east"}), *PLAIN[1:]])),
    ({"file": "labels.h5", **TOP}, labelled(SPEEDS.transpose(2, 0, 1), ["Z", "X", "Y"])),
    ({"file": "told.npy", "axes": "zxy", "units": "km/s"},
     lambda path: np.save(path, np.asfortranarray(SPEEDS.transpose(2, 0, 1) / 1000))),
    ({"file": "bytes.sgy", "inline_byte": 9, "crossline_byte": 21},
     segy(lines=(9, 21), by_crossline=True)),
    ({"file": "feet.sgy", "units": "ft/s"},
     segy({3255: ("H", 2), 3217: ("H", 49_213), 3225: ("H", 6)},
          values=(SPEEDS / 0.3048).astype(">f8"))),
    ({"file": "turned.sgy"}, segy(fields=lambda i, j: {
        71: ("h", -10), 181: ("i", 120 * i - 200 * j), 185: ("i", 160 * i + 150 * j)})),
    ({"file": "revision_2.sgy"}, segy(
        {**REVISION_2, 3221: ("H", 0), 3269: ("I", 20), 3273: ("d", 15.0), 3505: ("h", -1),
         3507: ("I", 1), 3529: ("i", 1)}, extension=bytes(232) + b"SEG00001",
        texts=bytes(3200) + "((SEG: EndText))".ljust(3200).encode("cp037"), trailer=bytes(3200))),
    ({"file": "offset.sgy"}, segy({**REVISION_2, 3521: ("Q", 3700)}, texts=bytes(100))),
    ({"file": "unassigned.sgy"}, segy({3505: ("H", 0x4040), 3507: ("I", 77)})),
    ({"file": "counts_in_traces.sgy"}, segy({3221: ("H", 0)})),
    ({"file": "weighted.sgy"}, segy({3225: ("H", 11)}, lambda i, j: {169: ("h", 2)},
                                    values=(SPEEDS * 4).astype(">u2"))),
    ({"file": "revision_2_1.sgy"}, segy({**REVISION_2, 3502: ("B", 1), 3509: ("H", 9)})),
    ({"file": "transduced.sgy"}, segy(REVISION_1, lambda i, j: {**HALF, 211: ("h", 6)},
                                      values=(SPEEDS * 2).astype(">f4"))),
    ({"file": "private_bytes.sgy"}, segy({}, lambda i, j: {205: ("i", 7000 + i)})),
    ({"file": "stray.sgy", "scale_factors": "ignored"}, segy({}, lambda i, j: {169: ("h", 1)})),
    ({"file": "meant.sgy", "scale_factors": "applied"},
     segy(REVISION_1, lambda i, j: {**HALF, 169: ("h", 1)}, values=(SPEEDS * 4).astype(">f4"))),
    ({"file": "auxiliary.nc"}, auxiliary(RISING, "h", Z + 9, positive="UP  ")),
    ({"file": "beside_an_index.nc"}, auxiliary(RISING, "zElev", Z, CLASSIC, index=np.arange(20))),
    ({"file": "unlisted.nc"}, auxiliary(RISING, "depth", Z[::-1], listed=False)),
    ({"file": "data.nc", "z_starts_at": "top"},
     auxiliary(SPEEDS, "cell_height", 0 * Z + 15, listed=False, index=Z)),
    ({"file": "at_each_node.nc"}, auxiliary(RISING, "altitude", Z + 0 * SPEEDS)),
    ({"file": "global.nc"},
     auxiliary(RISING, "z", Z, of_file={"geospatial_vertical_positive": "up"})),
    ({"file": "standard.nc"},
     vertical(RISING, "lev", Z, standard_name="height_above_reference_ellipsoid")),
    ({"file": "described.nc"}, vertical(RISING, "z", Z - 99, long_name="z (negative downwards)")),
    ({"file": "suffix.nc"}, vertical(SPEEDS, "Elevation_m", 500 - Z)),
    ({"file": "above_the_sea.nc"}, vertical(SPEEDS, "depth", Z - 30)),
    ({"file": "negative_depth.nc"}, vertical(SPEEDS, "depth", 30 - Z, positive="up")),
    ({"file": "settled.nc", "z_starts_at": "bottom"}, vertical(RISING, "z", Z - 200)),
    ({"file": "site.nc", "z_starts_at": "bottom"}, vertical(RISING, "z", Z + 1200)),
    ({"file": "cells.nc", "z_starts_at": "top"}, vertical(SPEEDS, "z", Z + 7.5)),
    ({"file": "unnumbered.sgy", "axes": "yxz"},
     segy(fields=lambda i, j: {189: ("i", 0), 193: ("i", 0), 181: ("i", 20 * i)},
          by_crossline=True)),
    ({"file": "layout.sgy", "inline_byte": 193, "crossline_byte": 189}, LAID_OUT),
    ({"file": "scaled_delays.sgy"}, segy(REVISION_1, lambda i, j: {
        109: ("h", [40, 4, 400][i % 3]), 215: ("h", [0, 10, -10][i % 3])})),
    ({"file": "loose.h5"}, plain(vp=RISING[::-1], x=X[::-1], elevation=Z)),
    ({"file": "rising.npy", "z_starts_at": "bottom"},
     lambda path: np.save(path, np.asfortranarray(RISING))),
]
BAD: list[tuple[str, Writer, str]] = [
    ("slowness.nc", netcdf(1 / SPEEDS, units="s/m"), 'units "s/m", which is no known speed'),
    ("time.nc", netcdf(SPEEDS, [*PLAIN[:2], ("twt", None, {})]), "axis twt is time"),
    ("unclear.nc", netcdf(SPEEDS.T, [("z", None, {}), ("a", None, {}), ("b", None, {})]),
     "model.axes"),
    ("spacing.nc", netcdf(SPEEDS, [*PLAIN[:2], ("depth", Z, {"units": "ft"})]), "steps of 15 ft"),
    ("uneven.nc", netcdf(SPEEDS, [*PLAIN[:2], ("z", Z**2 / Z[-1], {"positive": "down"})]),
     "z is not evenly spaced"),
    ("missing.nc", netcdf(with_value(999.9, "f4"), missing_value=999.9), "[3, 2, 1] is nan, miss"),
    ("range.nc", netcdf(with_value(4100, "i2"), valid_max=4000), "[3, 2, 1] is nan"),
    ("unwritten.nc", netcdf(SPEEDS.astype("u2"), unwritten=1, scale_factor=0.05), "0] is nan"),
    ("unwritten_3.nc", netcdf(SPEEDS.astype("f4"), kind=CLASSIC, unwritten=1), "0] is nan"),
    ("cut.nc", netcdf(SPEEDS, kind=CLASSIC, lost_bytes=1, add_offset=1.0), "is cut off"),
    ("bytes.sgy", segy(lines=(9, 21), by_crossline=True), "among bytes 9, 21; set model.inline"),
    ("interval.sgy", segy({3217: ("H", 4000)}), "which is 4 m if it is a depth"),
    ("feet.sgy", segy({3255: ("H", 2)}), "measures in feet"),
    ("bins.sgy", segy(fields=lambda i, j: {181: ("i", 25 * i)}), "put the inlines 25 m apart"),
    ("gathers.sgy", segy(offsets=2), "pre-stack"),
    ("dead.sgy", segy(fields=lambda i, j: {29: ("h", 1 + (i == 3))}), "is marked as dead"),
    ("delays.sgy", segy(fields=lambda i, j: {109: ("h", i)}), "start at different depths"),
    ("delay_scalars.sgy", segy(REVISION_1, lambda i, j: {109: ("h", 4), 215: ("h", 10**(i % 2))}),
     "byte 109, scaled by byte 215"),
    ("layout.sgy", LAID_OUT, "layout stanza"),
    ("site.nc", vertical(RISING, "z", Z + 1200), "z runs from 1200 to 1485, which leaves it open"),
    ("weighted.sgy", segy({}, lambda i, j: {169: ("h", 1)}), "weighting factor of 2^-1"),
    ("transduced.sgy", segy(REVISION_1, lambda i, j: HALF), "transduction constant of 0.5"),
    ("pascals.sgy", segy(REVISION_1, lambda i, j: {203: ("h", 1)}), "unit 1 (byte 203)"),
    ("both_signs.nc", vertical(SPEEDS, "z", Z - 200), "z runs from -200 to 85, which leaves it"),
    ("gainsaid.nc", vertical(SPEEDS, "depth", Z, positive="up"), "positive against its name"),
    ("sideways.nc", vertical(SPEEDS, "z", Z, positive="yes"), 'z is positive "yes"'),
    ("no_values.nc", vertical(SPEEDS, "height", None), "has no coordinates"),
    ("terrain.nc", auxiliary(SPEEDS, "depth", Z + X[:, None, None] / 9 + 0 * SPEEDS),
     "depth differs from line to line"),
    ("bare.h5", plain(vp=RISING), "model.z_starts_at"),
    ("bare.nc", netcdf(RISING, kind=CLASSIC), "model.z_starts_at"),
    ("disagree.h5", plain(vp=SPEEDS, depth=Z, elevation=Z), "disagree"),
    ("lzf.h5", plain("lzf", vp=SPEEDS), 'needs the HDF5 filter 32000 ("lzf")'),
    ("section.h5", plain(vp=SPEEDS[:, 0]), "set model_grid = [17, 1, 20]"),
]


@pytest.mark.parametrize("model, write", GOOD, ids=[model["file"] for model, _ in GOOD])
def test_it_is_honoured(tmp_path: Path, model: Keys, write: Writer) -> None:
    write(tmp_path / model["file"])
    out = solve(write_run(tmp_path, KEYS), tmp_path / "out", [3], model=model)
    assert relative_error(np.load(out / "traces.npy"), reference(KEYS)[0]) < 1e-11


@pytest.mark.parametrize("name, write, message", BAD, ids=[name for name, _, _ in BAD])
def test_it_is_refused_with_the_cause(tmp_path: Path, name: str, write: Writer,
                                      message: str) -> None:
    write(tmp_path / name)
    # Units and values are read last.
    keys = TOP if "is nan" in message or name in ("slowness.nc", "lzf.h5") else {}
    run = write_run(tmp_path, {**KEYS, "model": {"file": name, **keys}})
    assert message in refusal(start(run, tmp_path / "out", [1]))


@pytest.mark.parametrize("way", [1, -1])
def test_a_section_with_no_numbers_goes_by_its_coordinates(tmp_path: Path, way: int) -> None:
    data = bytearray(b"\x40" * 3200 + bytes(400))
    data[3216:3226] = np.array([15000, 0, 20, 0, 5], ">i2").tobytes()
    for i in range(17)[::way]:
        data += bytes(180) + struct.pack(">ii", 12 * i, 16 * i) + bytes(52)
        data += np.full(20, 1500 + i, ">f4").tobytes()
    (tmp_path / "vp.sgy").write_bytes(data)
    run = write_run(tmp_path, {**KEYS, "grid": [17, 1, 20], "steps": 1, "sources": [],
                               "receivers_m": [], "model": {"file": "vp.sgy"}})
    speeds = np.load(solve(run, tmp_path / "out", [1]) / "slice.npy")[1, :, 0]
    assert np.allclose(speeds, 1500 + np.arange(17))


def test_bytes_that_hold_no_line_numbers_do_not_settle_the_order(tmp_path: Path) -> None:
    segy(by_crossline=True)(tmp_path / "vp.sgy")
    model = {"file": "vp.sgy", "inline_byte": 221, "crossline_byte": 225}
    run = write_run(tmp_path, {**KEYS, "model": model})
    assert "among bytes 189, 193" in refusal(start(run, tmp_path / "out", [1]))


@pytest.mark.parametrize("kind", [CLASSIC, "NETCDF3_64BIT_OFFSET", "NETCDF3_64BIT_DATA"])
@pytest.mark.parametrize("records", [0, 1, 2])
def test_a_netcdf_3_file_needs_its_last_value(tmp_path: Path, kind: str, records: int) -> None:
    """With so many variables along an unlimited x. A lost value would be a likely speed."""
    path = tmp_path / "vp.nc"
    with netCDF4.Dataset(path, "w", format=kind) as file:
        for name, size in zip("xyz", (None if records else 17, 15, 20)):
            file.createDimension(name, size)
        if records == 2:
            file.createVariable("flag", "i1", ("x",))[:] = np.zeros(17)
        speeds = file.createVariable("vp", "i2", tuple("xyz"))
        speeds.setncatts({"add_offset": 2000.0, "units": "m/s"})
        speeds[:] = SPEEDS
    run = write_run(tmp_path, {**KEYS, "steps": 1, "model": {"file": "vp.nc", **TOP}})
    solve(run, tmp_path / "whole", [1])
    path.write_bytes(path.read_bytes()[:-2])
    assert "is cut off" in refusal(start(run, tmp_path / "out", [1]))


def test_km_per_s_are_refused_on_a_grid_that_carries_the_source(tmp_path: Path) -> None:
    source = {**KEYS["sources"][0], "peak_hz": 0.2}
    run = write_run(tmp_path, {**KEYS, "sources": [source], "model": {"file": "km.npy"}})
    np.save(tmp_path / "km.npy", SPEEDS / 1000)
    assert "model.units" in refusal(start(run, tmp_path / "out", [1]))
    solve(run, tmp_path / "slow", [1], model={"file": "km.npy", "units": "m/s"})


def test_an_axis_of_one_node_has_no_sponge_and_does_not_limit_the_step(tmp_path: Path) -> None:
    line = {**KEYS, "grid": [17, 1, 20], "spacing_m": [20.0, 0.1, 15.0], "steps": 130,
            "sources": [{**KEYS["sources"][0], "position_m": [100.0, 0.0, 90.0]}],
            "receivers_m": [[200.0, 0.0, 150.0]]}
    out = solve(write_run(tmp_path, line), tmp_path / "out", [2])
    assert relative_error(np.load(out / "traces.npy"), reference(line)[0]) < 1e-11


def test_a_sponge_must_leave_an_interior(tmp_path: Path) -> None:
    run = write_run(tmp_path, {**KEYS, "boundary": {**KEYS["boundary"], "width_cells": 8}})
    assert "leaves no interior: y has 15 nodes" in refusal(start(run, tmp_path / "out", [1]))


SECTION = SPEEDS[:, 0]


@pytest.mark.parametrize("model, write", [
    ({"file": "3d.npy"}, lambda path: np.save(path, SPEEDS[:, :1])),
    ({"file": "2d.npy"}, lambda path: np.save(path, np.asfortranarray(SECTION))),
    ({"file": "turned.npy", "axes": "zx"}, lambda path: np.save(path, SECTION.T.copy())),
    ({"file": "plain.h5", **TOP}, plain(vp=SECTION)),
    ({"file": "turned.h5", "dataset": "vp", "axes": "zyx", **TOP},
     plain(vp=SECTION.T, vs=SECTION.T)),
    ({"file": "named.nc"}, netcdf(SECTION.T[::-1], [("elev", Z, {}), ("offset", X, {})], CLASSIC))])
def test_a_section_is_extruded(tmp_path: Path, model: Keys, write: Writer) -> None:
    run = write_run(tmp_path, KEYS)
    write(tmp_path / model["file"])
    np.save(tmp_path / "vp.npy", SPEEDS[:, [0] * 15])
    whole = solve(run, tmp_path / "whole", [1])
    out = solve(run, tmp_path / "out", [3], model=model, model_grid=[17, 1, 20])
    assert (out / "traces.npy").read_bytes() == (whole / "traces.npy").read_bytes()
