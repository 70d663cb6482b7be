"""One changed cell or source shows however many there are, and round-off in all of them passes."""
from pathlib import Path

import pytest

from tests.run.starts import check
from tests.support.mpirun import needs_open_mpi

pytestmark = needs_open_mpi

# `start` solves on the first `ranks` of two, and gives the refusal. `rounded` moves last digits.
GRID = """
    grid = SHAPE
    def rounded(values):
        up = np.random.default_rng(1).random(values.shape) < 0.5
        return np.where(up & (values != 0), np.nextafter(values, 2 * values), values)
    def start(solve, folder, last, *given, ranks=2, **options):
        team = comm.Split(comm.rank < ranks)
        rows = slice(comm.rank * grid[0] // ranks, (comm.rank + 1) * grid[0] // ranks)
        def begin():
            with sbx.Run(team, steps=4000, checkpoint_folder=folder, progress=False,
                         checkpoint_copies=1, compress="off", **options) as run:
                solve(run, rows, (grid, ((rows.start, 0, 0), (rows.stop - rows.start, *grid[1:]))),
                      last, *given)
        return comm.bcast(refusal(begin) if comm.rank < ranks else None).replace("no refusal", "")
    os.environ["SBX_MACHINE"] = "m"
    sbx.join_job(comm, teams="independent")
    del os.environ["SBX_STORE"]"""


def test_a_pulse_on_a_background_shows_with_no_test_steps(tmp_path: Path) -> None:
    check(GRID.replace("SHAPE", "64, 64, 64") + """
    def solve(run, rows, where, last, first):
        p = first[rows].copy()
        run.protect_field("p", p, *where)
        run.no_inputs()
        run.no_test_steps()
        run.solve(lambda n: np.add(p, 1, out=p), last_step=last)
    first = np.full(grid, 1e5)
    first[40, 3, 3] += 10
    assert not start(solve, "out", 2, first)
    for last, ranks in (3, 2), (4, 1):
        assert "another state" in start(solve, "out", last, np.roll(first, 1, 2), ranks=ranks)
        assert not start(solve, "out", last, rounded(first), ranks=ranks)
    assert not start(solve, "out", 5, first * (1 + 1e-7))""", tmp_path)


@pytest.mark.parametrize("shape", ["48, 40, 40", "12, 12, 12"])
def test_so_does_one_on_a_gradient_but_no_round_off(shape: str, tmp_path: Path) -> None:
    check(GRID.replace("SHAPE", shape) + """
    def solve(run, rows, where, last, first):
        p = first[rows].copy()
        run.protect_field("p", p, *where)
        run.no_inputs()
        run.no_test_steps()
        run.solve(lambda n: np.add(p, 1, out=p), last_step=last)
    x, y, z = np.indices(grid)
    layers, pulse = 1e5 * (x + 2 * z + 9 * (y > 4)) / grid[0], 30.0 * (x * y * z == 1)
    first = layers + pulse
    assert not start(solve, "out", 2, first)
    for last, ranks in (3, 2), (4, 1):
        for moved in layers + np.roll(pulse, 1, 2), layers + np.roll(pulse, 7, 0), layers:
            assert "another state" in start(solve, "out", last, moved, ranks=ranks)
    wide = 100 * np.exp(-((x - 5)**2 + (y - 5)**2 + (z - 5)**2) / 2)
    if x.size > 4096:
        assert "another state" in start(solve, "out", 4, first + wide, ranks=1)
    noise = np.random.default_rng(2).standard_normal(grid)
    for same in (first * (1 + 3e-6), first * (1 + 3e-6 * noise), layers + pulse * (1 + 1e-3),
                 np.where(x < 2, rounded(first.astype("f4")), first)):
        assert not start(solve, "out", 4, same)
    uniform = np.full(grid, 1e5)
    assert not start(solve, "uniform", 2, uniform)
    assert not start(solve, "uniform", 3, uniform * (1 + 1e-7), ranks=1)
    assert "another state" in start(solve, "uniform", 4, uniform + pulse / 1000)""", tmp_path)


@pytest.mark.parametrize(("origin", "first"), [
    (0, "np.sin(10 * x) * np.cos(0.3 * z)"),
    (100, "np.cos(0.3 * z) + np.exp(-4 * (x - 107)**2 - (y - 9)**2 / 25)"),
    (50, "np.cos(0.3 * z) + np.exp(-200 * (x - 57.05)**2 - 2 * (y - 9)**2 - 2 * (z - 9)**2)")])
def test_coordinates_may_round_otherwise_on_other_boxes(origin: int, first: str,
                                                        tmp_path: Path) -> None:
    check(GRID.replace("SHAPE", "102, 32, 32") + """
    def solve(run, rows, where, last, pulse):
        i, y, z = np.indices(where[1][1], "f4")
        x = np.float32(ORIGIN + rows.start * 0.1) + i * np.float32(0.1)
        p = (FIRST + pulse[rows]).astype("f4")
        run.protect_field("p", p, *where)
        run.no_inputs()
        run.no_test_steps()
        run.solve(lambda n: np.add(p, 1, out=p), last_step=last)
    none, broad = np.zeros((2, *grid))
    broad[5:8, 5:9, 5:9] = 5e-5
    assert not start(solve, "out", 2, none)
    assert "another state" in start(solve, "out", 3, broad)
    assert not start(solve, "out", 3, none, ranks=1)
    assert not start(solve, "out", 4, none + 1e-7, ranks=1)
    """.replace("FIRST", first).replace("ORIGIN", str(origin)), tmp_path)


# Each case has a steep feature that follows `float` coordinates, and a faint pulse beside it.
@pytest.mark.parametrize("background", [
    "0 * x", "np.cos(0.3 * z) * (y != 5)", "np.cos(0.3 * i)",
    "(i + y + z + 40 * (i + y > 50)) / 99", "np.sin(3 * x) * np.cos(0.2 * y + 0.3 * z)"])
def test_round_off_and_a_moved_pulse_are_told_apart_on_other_boxes(background: str,
                                                                   tmp_path: Path) -> None:
    check(GRID.replace("SHAPE", "64, 32, 32") + """
    def solve(run, rows, where, last, place, width):
        i, y, z = np.indices(where[1][1], "f4")
        x = np.float32(50 + rows.start * 0.1) + i * np.float32(0.1)
        i += rows.start
        steep = np.exp(-((x - 54.05)**2 + ((y - 9)**2 + (z - 9)**2) / 100) / 0.07**2)
        pulse = 1.2e-4 * np.exp(-((i - 20)**2 + (y - 5)**2 + (z - place)**2) / (2 * width**2))
        p = (BACKGROUND + steep + pulse).astype("f4")
        run.protect_field("p", p, *where)
        run.no_inputs()
        run.no_test_steps()
        run.solve(lambda n: np.add(p, 1, out=p), last_step=last)
    for width in 0.1, 1, 3, 12:
        folder = f"out{width}"
        assert not start(solve, folder, 2, 8, width)
        for ranks in 2, 1:
            assert "another state" in start(solve, folder, 3, 24, width, ranks=ranks), folder
        assert not start(solve, folder, 3, 8, width, ranks=1), folder
        assert not start(solve, folder, 4, 8, width), folder
    """.replace("BACKGROUND", background), tmp_path)


def test_so_they_are_along_each_axis_and_on_boxes_of_one_plane(tmp_path: Path) -> None:
    check(GRID.replace("SHAPE", "16, 16, 16") + """
    def solve(run, rows, where, last, axis, cut, place):
        origin, extent = [0, 0, 0], list(grid)
        origin[axis], extent[axis] = (cut, 16 - cut) if comm.rank else (0, cut)
        x = [np.float32(57.3 + first * 0.1) + np.float32(0.1) * i
             for first, i in zip(origin, np.indices(extent, "f4"))]
        steep = np.exp(-((x[axis] - 58.75) / 0.07)**2)
        pulse = 1e-4 * ((x[0] < 57.35) & (x[1] < 57.35) & (abs(x[2] - place) < 0.05))
        p = np.pad(steep + pulse, 1)
        run.protect_field("p", p, grid, (origin, extent), halo=(1, 1, 1))
        run.no_stale_ghosts()
        run.no_inputs()
        run.no_test_steps()
        run.solve(lambda n: np.add(p, 1, out=p), last_step=last)
    for axis in range(3):
        assert not start(solve, f"out{axis}", 2, axis, 1, 57.5)
        assert "another state" in start(solve, f"out{axis}", 3, axis, 15, 57.6)
        assert not start(solve, f"out{axis}", 3, axis, 15, 57.5)""", tmp_path)


@pytest.mark.parametrize("layout", ["model[rows]", "model", "model[rows].view('V4')",
                                    "np.pad(model[rows], 1)"])
def test_a_cell_of_a_large_input_shows(layout: str, tmp_path: Path) -> None:
    check(GRID.replace("SHAPE", "128, 256, 256") + """
    def solve(run, rows, where, last, model):
        w, own = np.zeros(model[rows].shape, "f4"), LAYOUT
        run.protect_field("w", w, *where)
        run.input("model", own)
        run.no_test_steps()
        run.solve(lambda n: None, last_step=last)
    model = np.full(grid, 0.3, "f4")
    edited = model.copy()
    edited[100, 5, 9] *= 1.0005
    named = dict(checkpoint_fingerprint="shot")
    assert not start(solve, "out", 1, model, **named)
    assert "the input model has other values" in start(solve, "out", 2, edited, **named)
    if "pad" not in "LAYOUT":
        assert "the input model has other" in start(solve, "out", 2, edited, ranks=1, **named)
    assert not start(solve, "out", 2, rounded(model), ranks=1, **named)
    os.environ["SBX_ACCEPT_CHANGED_INPUTS"] = "1"
    assert not start(solve, "out", 2, edited, ranks=1, **named)
    del os.environ["SBX_ACCEPT_CHANGED_INPUTS"]
    assert not start(solve, "out", 3, edited, ranks=1, **named)""".replace("LAYOUT", layout),
          tmp_path)


def test_bytes_of_no_type_count_as_floats_unless_they_are_doubles(tmp_path: Path) -> None:
    check(GRID.replace("SHAPE", "2, 2, 2") + """
    def solve(run, rows, where, last, values):
        w = np.zeros(where[1][1])
        run.protect_field("w", w, *where)
        run.input("model", values.view(f"V{values.itemsize}"))
        run.no_test_steps()
        run.solve(lambda n: None, last_step=last)
    named = dict(checkpoint_fingerprint="shot")
    for count, factor in (2, 1.001), (200, 1.01), (600_000, 1.001), (600_000, 2):
        floats = np.linspace(1500, 4000, count, dtype="f4")
        doubles, folder = floats / np.full(count, 7.1), f"{count} {factor}"
        assert not start(solve, folder, 1, floats, **named)
        for place in 0, 1, count - 2:
            edited = floats.copy()
            edited[place] *= factor
            assert "has other values" in start(solve, folder, 2, edited, **named), (folder, place)
        assert not start(solve, folder, 2, rounded(floats), **named)
        if count == 2:
            continue
        assert not start(solve, "d" + folder, 1, doubles, **named)
        doubles[:50] *= 1 + 1e-12
        assert not start(solve, "d" + folder, 2, doubles, **named)""", tmp_path)


def test_so_do_the_floats_of_a_struct_that_has_doubles(tmp_path: Path) -> None:
    check(GRID.replace("SHAPE", "2, 2, 2") + """
    def solve(run, rows, where, last, values):
        w = np.zeros(where[1][1])
        run.protect_field("w", w, *where)
        run.input("model", values.view(f"V{values.itemsize}"))
        run.no_test_steps()
        run.solve(lambda n: None, last_step=last)
    named = dict(checkpoint_fingerprint="shot")
    for layout, count, factor in (("f8,f4,f4", 1, 1.1), ("f8,f4,f4", 200, 1.001),
                                  ("f8,f4,f4,f8,f8", 3, 2), ("f8,f4,f4,f8,f8", 600_000, 1.01),
                                  ("f8,f4,f4,f8", 5, 2), ("f8,f4,f4,f8", 12, 1.0001),
                                  ("f8,f4,f4" + 22 * ",f8", 40, 1.001),
                                  ("f8,f4,f4,f8", 640, 1.001), ("f8,f4,f4,f8", 500_000, 1.001)):
        cells, folder = np.zeros(count, layout), f"{count}"
        for number, name in enumerate(cells.dtype.names):
            cells[name] = np.linspace(1500, 4000, count) / (7.7 + number)  # No tame low half.
        if count == 640:
            cells["f0"] = 0.1 * np.arange(count)  # But these repeat.
        assert not start(solve, folder, 1, cells, **named)
        edited = cells.copy()
        edited["f1"][count // 2] *= factor
        assert "has other values" in start(solve, folder, 2, edited, **named), folder
        cells["f0"] *= 1 + 1e-13
        cells["f1"] = rounded(cells["f1"])
        assert not start(solve, folder, 2, cells, **named), ("rounded", folder)""", tmp_path)


def test_so_does_a_field_in_a_unit_far_from_1(tmp_path: Path) -> None:
    check(GRID.replace("SHAPE", "4, 5, 5") + """
    def solve(run, rows, where, last, cells, is_typed=False):
        w = np.zeros(where[1][1])
        run.protect_field("w", w, *where)
        own = cells.reshape(4, -1)[rows] if cells.size == 100 else cells
        run.input("model", own.view(own.dtype[0] if is_typed else f"V{own.itemsize}"))
        run.no_test_steps()
        run.solve(lambda n: None, last_step=last)
    named = dict(checkpoint_fingerprint="shot")
    for number, (layout, sizes, count, spread, is_typed) in enumerate((
            ("f4,f4", (1e-14, 0.2), 100, 2, False), ("f4,f4", (1e-14, 0.2), 100, 1, False),
            ("f4,f4", (3e14, 0.2), 100, 2, False), ("f4,f4,f4", (-1e-9, 5, 0.2), 100, 2, False),
            ("f4,f4,f8", (1e-14, 0.2, 2e3), 1, 1, False), ("f8,f8", (1e-14, 0.2), 100, 2, False),
            ("f4,f4", (1e-14, 0.2), 100, 2, True), ("f8,f8", (1e-17, 0.2), 100, 2, True))):
        cells, folder = np.zeros(count, layout), f"{number}"
        for name, size in zip(cells.dtype.names, sizes):
            cells[name] = size * np.linspace(1, spread, count) / 1.0371
        assert not start(solve, folder, 1, cells, is_typed, **named)
        for places, factor, ranks in ((np.s_[:], 10, 2), (np.s_[:], 1.1, 2), (count // 3, 1.5, 2),
                                      (np.s_[:], 10, 1 + (count == 1))):
            edited = cells.copy()
            edited["f0"][places] *= factor
            said = start(solve, folder, 2, edited, is_typed, ranks=ranks, **named)
            assert "has other values" in said, (number, places, factor, ranks)
        cells["f0"] = rounded(cells["f0"])
        assert not start(solve, folder, 2, cells, is_typed, **named), ("rounded", number)
    for number, layout in enumerate(("f4,i4", "i4,f4", "f8,i2,i2,f4", "f4,f4,i4")):
        cells = np.zeros(100, layout)
        for name in cells.dtype.names:
            cells[name] = np.linspace(5, 40, 100) / 1.0371
        whole = "f" + str([part[0] for part in layout.split(",")].index("i"))
        assert not start(solve, f"i{number}", 1, cells, **named)
        edited = cells.copy()
        edited[whole][33] += 1
        assert "has other values" in start(solve, f"i{number}", 2, edited, **named), layout
        real = "f1" if whole == "f0" else "f0"
        cells[real] = rounded(cells[real])
        assert not start(solve, f"i{number}", 2, cells, **named), ("rounded", layout)
    # The low half of a double that is the same in all cells looks like such a field.
    for number, size in enumerate(np.float32([0.3, 1.7, 2e3, 5e-4, 77, 0.011])):
        cells = np.zeros(100, "f8,f8")
        cells["f0"], cells["f1"] = float(size) / 7.7, np.linspace(1, 2, 100) / 7.7
        assert not start(solve, f"d{number}", 1, cells, **named)
        cells["f0"] = float(np.nextafter(size, np.inf, dtype="f4")) / 7.7
        said = start(solve, f"d{number}", 2, cells, **named)
        assert "in a field of its structs" not in said, size""", tmp_path)


def test_so_does_one_beside_fill_values_and_on_other_boxes(tmp_path: Path) -> None:
    check(GRID.replace("SHAPE", "96, 64, 64") + """
    def solve(run, rows, where, last, model):
        w = np.zeros(model[rows].shape, "f4")
        run.protect_field("w", w, *where)
        run.input("model", lambda: model[rows])
        run.no_test_steps()
        run.solve(lambda n: None, last_step=last)
    for land in 1, 1e20:
        model = (2 + np.sin(np.indices(grid).sum(0))).astype("f4")
        model[:, :2] = land
        edited, named = model.copy(), dict(checkpoint_fingerprint="shot")
        edited[70, 5, 8] += 0.01
        assert not start(solve, f"out{land}", 1, model, **named)
        for ranks in 2, 1:
            assert "other values" in start(solve, f"out{land}", 2, edited, ranks=ranks, **named)
        assert not start(solve, f"out{land}", 2, rounded(model), **named)""", tmp_path)


# Each node but those of the last plane has a source. `gains` act within the step.
SOURCES = GRID.replace("SHAPE", "64, 64, 64") + """
    nodes, calls = np.arange(63 * 4096), []
    ones = np.ones(len(nodes), "f4")
    def solve(run, rows, where, last, nodes=nodes, strengths=ones, gains=ones, onsets=0 * nodes):
        w = np.zeros(where[1][1])
        mine = np.flatnonzero((nodes >= rows.start * 4096) & (nodes < rows.stop * 4096))
        def advance(amplitudes):
            calls.append(1)
            w[...] = np.roll(w, 1, 2)
            w.flat[nodes[mine] - rows.start * 4096] += gains[mine] * amplitudes[mine]
        sources = lambda n: strengths.astype(float) * ((n >= onsets) & (n < onsets + 4))
        solver = dict(step=lambda n: advance(sources(n))) if "step" in words else dict(
            advance=advance, sources=sources)
        run.protect_field("w", w, *where)
        run.solve(**solver, energy=lambda: float(np.sum(w * w)), last_step=last)
    def changed(values, place, value):
        values = values.copy()
        values[place] = value
        return values"""


@pytest.mark.parametrize("form", ["advance", "step"])
def test_a_faint_source_among_many_shows(form: str, tmp_path: Path) -> None:
    check(SOURCES + """
    moved = changed(nodes, 20000, 260000)
    gains = changed(ones, 20000, 1.2e-3 if "step" in words else 3e-4)
    assert not start(solve, "gain", 10, nodes, ones, gains)
    for last, ranks in (11, 2), (12, 1):
        assert "has moved" in start(solve, "gain", last, moved, ones, gains, ranks=ranks)
        assert not start(solve, "gain", last, nodes, rounded(ones), rounded(gains), ranks=ranks)
    if "advance" in words:
        strengths = changed(ones, 20000, 2e-5)
        assert not start(solve, "strength", 10, nodes, strengths)
        assert "has moved" in start(solve, "strength", 11, moved, strengths)
        said = start(solve, "strength", 11, nodes, changed(strengths, 777, 1.0001))
        assert "source 777" in said, said
        assert not start(solve, "strength", 11, nodes, rounded(strengths))
        some = nodes[:40], ones[:40], ones[:40], 0 * nodes[:40]
        assert not start(solve, "few", 10, *some)
        assert not start(solve, "few", 11, some[0], some[1] * (1 + 2e-6), *some[2:])""",
          tmp_path, form)


@pytest.mark.parametrize("form", ["advance", "step"])
def test_a_faint_source_shows_among_too_few_to_be_wide(form: str, tmp_path: Path) -> None:
    check(SOURCES.replace("64, 64, 64", "4, 64, 64") + """
    nodes, onsets, ones = 2 * nodes[:300], np.arange(300) // 30, ones[:300]
    gains = changed(ones, 159, 3e-5)
    assert not start(solve, "out", 12, nodes, ones, gains, onsets)
    for place in range(13001, 13007):
        said = start(solve, "out", 13, changed(nodes, 159, place), ones, gains, onsets)
        assert "has moved" in said and "at step 5 " in said, said
    for last, ranks in (13, 2), (14, 1):
        assert not start(solve, "out", last, nodes, rounded(ones), rounded(gains), onsets,
                         ranks=ranks)""", tmp_path, form)


def test_a_faint_source_of_a_step_shows_wherever_it_moves(tmp_path: Path) -> None:
    check(SOURCES.replace("64, 64, 64", "2, 64, 64").replace("steps=4000", "steps=9") + """
    for count in 3, 40:
        some, folder = (7 * nodes[:count], ones[:count]), f"out{count}"
        gains = changed(ones[:count], 1, 4e-5)
        assert not start(solve, folder, 6, *some, gains, 0 * some[0])
        for place in range(1, 7):
            moved = changed(some[0], 1, place)
            assert "at step 0" in start(solve, folder, 7, moved, some[1], gains, 0 * moved), place
        assert not start(solve, folder, 7, *some, rounded(gains) * (1 + 3e-6), 0 * some[0])""",
          tmp_path, "step")


def test_sources_that_begin_in_turn_take_few_test_steps(tmp_path: Path) -> None:
    check(SOURCES.replace("last_step=last)", """last_step=800,
                  after_step=lambda n: n == last and run.end_here("for_now"))""").replace(
        "        run.solve(", "        run.no_inputs()\n        run.solve(") + """
    nodes, onsets = nodes[::320][:790], np.arange(790)
    def resume(last, nodes, onsets=onsets):
        return start(solve, "out", last, nodes, ones[:790], ones[:790], onsets)
    assert not resume(100, nodes)
    assert len(calls) < 100 + 250, len(calls)
    assert "has moved" in resume(110, changed(nodes, 70, 1))
    assert not resume(110, changed(nodes, 500, 1), changed(onsets, 120, 130))
    assert "at step 109 " in resume(111, changed(nodes, 109, 1))
    assert not resume(111, changed(nodes, 110, 1))
    assert "at step 110 " in resume(112, nodes)
    os.environ["SBX_ACCEPT_CHANGED_INPUTS"] = "1"
    assert "has moved" in resume(112, changed(changed(nodes, 110, 1), 70, 1))""", tmp_path)


@pytest.mark.parametrize("onset", ["alone", "shared", "overlapping", "crowded"])
def test_a_very_faint_source_among_many_onsets_shows(onset: str, tmp_path: Path) -> None:
    program = SOURCES.replace("w.flat[", "np.add.at(w.reshape(-1), ").replace(
        "] += gains[mine] * amplitudes[mine]", ", gains[mine] * amplitudes[mine])")
    check(program.replace("64, 64, 64", "4, 64, 64").replace("steps=4000", "steps=320") + """
    nodes, onsets, ones = nodes[::50][:300], np.arange(300), ones[:300]
    gains = changed(changed(ones, 150, 1e-7), 290, 1e-20)
    if "shared" in words:
        onsets[[150, 290]] -= 1
    if "overlapping" in words or "crowded" in words:
        nodes = nodes[onsets // 3] if "overlapping" in words else 0 * nodes
    assert not start(solve, "out", 310, nodes, ones, gains, onsets)
    for source, ranks in (150, 2), (290, 2), (290, 1):
        moved = changed(nodes, source, 16001)
        said = start(solve, "out", 311, moved, ones, gains, onsets, ranks=ranks)
        assert "has moved" in said and f"at step {onsets[source]} " in said, said
    for last, ranks in (311, 2), (312, 1):
        assert not start(solve, "out", last, nodes, rounded(ones), rounded(gains), onsets,
                         ranks=ranks)""", tmp_path, onset)


def test_a_faint_impulse_shows_in_any_step_among_many_sources(tmp_path: Path) -> None:
    check(GRID.replace("SHAPE", "32, 48, 48").replace("steps=4000", "steps=70") + """
    noise = np.random.default_rng(3).uniform(-1, 1, (28, 48, 48)).astype("f4")
    def solve(run, rows, where, last, place, when, noise=noise, gain=1):
        w, source = np.zeros(where[1][1]), np.zeros(grid)
        def step(n):
            source[...] = 0
            source[:28] = noise * (gain * np.cos(0.7 * n)) * (n < 50)
            source[place] += 2e-4 * (n == when)
            w[...] = np.roll(w, 1, 2) + source[rows]
        run.protect_field("w", w, *where)
        run.solve(step=step, energy=lambda: float(np.sum(w * w)), last_step=last)
    for when, place, other in (33, (3, 4, 5), (3, 4, 16)), (57, (30, 4, 5), (31, 40, 9)):
        folder = f"out{when}"
        assert not start(solve, folder, 60, place, when)
        assert f"at step {when} " in start(solve, folder, 60, other, when)
        assert f"at step {when} " in start(solve, folder, 60, place, 65, ranks=1)
        assert not start(solve, folder, 60, place, when, rounded(noise), 1 + 2e-6)""", tmp_path)


# Strings with a site of 64 nodes, which takes that `term` in each step.
SITE = GRID.replace("SHAPE", "1024, 1, 1024") + """
    def solve(run, rows, where, last, term):
        w = np.zeros(where[1][1], "f4")
        site = w[4:4 + (rows.start == 0), 0, 10:74]
        def advance(amplitudes):
            w[...] = np.roll(w, 1, 2)
            w[4:4 + (rows.start == 0), 0, 0] += amplitudes[0]
            site[...] -= term(site)
        run.protect_field("w", w, *where)
        run.solve(advance=advance, sources=lambda n: [1.0 if n < 9 else 1e-5], last_step=last,
                  energy=lambda: float(np.sum(w * w, dtype=float)))"""


def test_a_small_site_that_is_not_linear_shows(tmp_path: Path) -> None:
    check(SITE + """
    for most in 1e-6, 1e3:
        term = lambda site: np.clip(4e-4 * site, -most, most)
        assert not start(solve, f"bent{most}", 40, term)
        assert "is not linear" in start(solve, f"bent{most}", 41, term)
    for last in 40, 41:
        assert not start(solve, "linear", last, lambda site: 4e-4 * site)""", tmp_path)


def test_state_that_is_not_protected_shows_in_a_few_nodes(tmp_path: Path) -> None:
    check(GRID.replace("SHAPE", "512, 1, 512") + """
    def solve(run, rows, where, last, pace, shake):
        w, rotor = np.ones(where[1][1]), np.zeros(1)
        disc = w[4:4 + 3 * (rows.start == 0), 0, 8]
        def advance(amplitudes):
            w[...] -= 0.25 * (w * w - np.roll(w * w, 1, 2))
            rotor[...] += pace * (disc.sum() / 3 - rotor)
            disc[...] -= 0.05 * rotor + shake * np.random.random() * disc
        run.protect_field("w", w, *where)
        run.no_inputs()
        run.solve(advance=advance, energy=lambda: float(np.sum(w * w)), last_step=last)
    assert "gave two results" in start(solve, "rotor", 80, 0.01, 0)
    assert not start(solve, "shaky", 80, 0, 1e-12)""", tmp_path)
