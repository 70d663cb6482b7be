"""What acts on a few nodes counts, however many others there are."""
from pathlib import Path

import pytest

from tests.run.starts import check
from tests.run.test_any_size import GRID
from tests.support.mpirun import needs_open_mpi

pytestmark = needs_open_mpi


@pytest.mark.parametrize("shake", ["0", "1e-12 * np.random.random()", "1e-15 * next(turns)"])
def test_an_array_that_pushes_one_node_is_no_output(shake: str, tmp_path: Path) -> None:
    check(GRID.replace("SHAPE", "512, 1, 512") + """
    import itertools
    turns = itertools.cycle((0, 1))
    def solve(run, rows, where, last, push):
        w = np.cos(np.indices(where[1][1]).sum(0))
        part = np.zeros((int(rows.start == 0), 1, 1))
        site = w[4:4 + len(part), :, 9:10]
        def advance(amplitudes):
            w[...] = np.roll(w, 1, 2)
            w[7, 0, 7] *= 1 + SHAKE
            site[...] += push * part
            part[...] = 4 * np.sin(part) + 0.2 * site
        run.protect_field("w", w, *where)
        run.protect_field("part", part, (1, 1, 1), ((0, 0, 0), part.shape))
        run.solve(advance=advance, energy=lambda: float(np.sum(w * w)), last_step=last)
    for push in (2e-3, 1e-9) if "SHAKE" == "0" else (2e-3,):
        assert not start(solve, f"read{push}", 40, push)
        assert "is not linear" in start(solve, f"read{push}", 41, push)
    for last in 40, 41:
        assert not start(solve, "output", last, 0)""".replace("SHAKE", shake), tmp_path)


# Strings in float32. `act(n, w, image, gate)` is the rest of a step, on the first rank.
STRINGS = GRID.replace("SHAPE", "1024, 1, 512").replace("steps=4000", "steps=60") + """
    def solve(run, rows, where, last, act, form="step", first=0):
        w, image = np.zeros((2, *where[1][1]), "f4")
        w += np.float32(first)
        def advance(amplitudes, n=0):
            w[...] = np.roll(w, 1, 2)
            if form == "image" and n % 10 == 0:
                image[...] += w * w
            if rows.start == 0:
                w[4, 0, 0] += amplitudes[0]
                act(n, w[:, 0], image[:, 0], amplitudes[-1])
        def sources(n):
            return [float(n < 40), float(n >= 45)][:1 if form == "constant" else 2]
        run.protect_field("w", w, *where)
        if form == "image":
            run.protect_field("image", image, *where)
            run.no_inputs()
        solver = dict(step=lambda n: advance(sources(n), n))
        if form in ("advance", "constant"):
            solver = dict(advance=advance, sources=sources)
        run.solve(**solver, energy=lambda: float(np.sum(w * w, dtype=float)), last_step=last)
    def valve(string, loss, opens):
        def act(n, w, image, gate):
            w[string, 8:72] *= np.float32(1 - loss * opens(n, gate))
        return act"""


@pytest.mark.parametrize("form", ["step", "advance"])
def test_a_valve_that_opens_later_may_not_move(form: str, tmp_path: Path) -> None:
    check(STRINGS + """
    form, later = words[0], lambda n, gate: gate
    assert not start(solve, "out", 50, valve(4, 1e-4, later), form)
    for string, loss in (5, 1e-4), (300, 1e-4), (4, 0):
        assert "another problem" in start(solve, "out", 50, valve(string, loss, later), form)
    assert not start(solve, "out", 50, valve(4, 1.001e-4, later), form, ranks=1)
    if form == "step":
        assert not start(solve, "shut", 44, valve(4, 0, later))
        assert not start(solve, "shut", 50, valve(4, 1e-4, later))
        assert "step 45" in start(solve, "shut", 50, valve(4, 0, later))""", tmp_path, form)


def test_nor_may_a_slight_one_that_would_add_up_to_the_tolerance(tmp_path: Path) -> None:
    check(STRINGS.replace("1024, 1, 512", "256, 1, 128").replace("f4", "f8") + """
    later = lambda n, gate: gate
    assert not start(solve, "out", 50, valve(4, 2e-5, later), tolerance=1e-4)
    said = [start(solve, "out", 50, valve(string, 2e-5, later), tolerance=1e-4)
            for string in range(8, 128, 12)]
    assert sum("step 45" in one for one in said) >= 7, said  # A tile's weights may cancel.
    assert not start(solve, "out", 50, valve(4, 2.01e-5, later), tolerance=1e-4)""", tmp_path)


def test_nor_may_one_that_is_open_beside_a_source(tmp_path: Path) -> None:
    check(STRINGS + """
    always = lambda n, gate: 1
    assert not start(solve, "out", 50, valve(4, 2e-4, always), "constant")
    for string in 0, 1, 2, 3, 5:
        assert "another problem" in start(solve, "out", 50, valve(string, 2e-4, always), "constant")
    assert not start(solve, "out", 50, valve(4, 2.001e-4, always), "constant")""", tmp_path)


def test_a_harmless_change_of_the_model_passes_beside_a_later_valve(tmp_path: Path) -> None:
    check(STRINGS.replace("1024, 1, 512", "64, 1, 128") + """
    def model(scatter):
        def act(n, w, image, gate):
            w[20] *= (0.9 + scatter * np.cos(np.arange(128.0)**2)).astype("f4")
            valve(4, 1e-2, lambda n, gate: gate)(n, w, image, gate)
        return act
    for scatter in 0, 4e-5:
        assert not start(solve, "out", 50, model(scatter), tolerance=1e-1), scatter""", tmp_path)


def test_a_later_step_may_not_bend_a_few_nodes_unseen(tmp_path: Path) -> None:
    check(STRINGS + """
    def drag(n, w, image, gate):
        w[4, 8:72] -= gate * np.clip(np.float32(5e-4) * w[4, 8:72], -1e-5, 1e-5)
    assert not start(solve, "out", 50, drag)
    assert "is not linear" in start(solve, "out", 51, drag)""", tmp_path)


def test_a_few_weights_of_an_image_may_not_change(tmp_path: Path) -> None:
    check(STRINGS + """
    def weighing(weight, nodes):
        def act(n, w, image, gate):
            if n % 10 == 0:
                image[nodes] += np.float32(weight) * w[nodes]**2
        return act
    assert not start(solve, "out", 50, weighing(0, np.s_[4, 8:16]), "image")
    assert "no energy" in start(solve, "out", 50, weighing(0.03, np.s_[4, 8:16]), "image")
    assert not start(solve, "out", 50, weighing(1e-6, np.s_[5:]), "image", ranks=1)""", tmp_path)


@pytest.mark.parametrize("opens", [0, 45])
def test_a_slow_rotor_that_is_not_protected_is_refused(opens: int, tmp_path: Path) -> None:
    check(STRINGS + """
    rotor = np.zeros(1, "f4")
    def act(n, w, image, gate):
        if n >= int(words[0]):
            rotor[0] += np.float32(1e-3) * (np.tanh(w[9, 9]**2) - rotor[0] / 10)
            w[9, 9] -= np.float32(0.02) * rotor[0] * w[9, 9]
    assert "gave two results" in start(solve, "out", 60, act, "step", 1)""", tmp_path, opens)


@pytest.mark.parametrize("drive", ["np.tanh(w[9, 9]**2)", "w[9, 9]"])
def test_so_is_one_that_acts_only_in_a_few_steps(drive: str, tmp_path: Path) -> None:
    check(STRINGS + """
    rotor = np.zeros(1, "f4")
    def act(n, w, image, gate):
        if 42 <= n < 47:
            rotor[0] += np.float32(1e-2) * (DRIVE - rotor[0] / 10)
            w[9, 9] -= np.float32(0.02) * rotor[0] * (w[9, 9] if "tanh" in "DRIVE" else 1)
    assert "gave two results" in start(solve, "out", 60, act, "step", 1)""".replace("DRIVE", drive),
          tmp_path)


@pytest.mark.parametrize("form", ["step", "constant"])
def test_so_is_a_flag_that_a_test_step_sets_for_good(form: str, tmp_path: Path) -> None:
    check(STRINGS.replace("1024, 1, 512", "64, 1, 128") + """
    for strength, first in (3, 1), (1e4, 0), (1e12, 1):
        is_broken = np.zeros(1, bool)
        def act(n, w, image, gate):
            is_broken[0] |= abs(w[9, 9]) > strength
            w[9, 9] *= np.float32(1 if is_broken[0] else 0.99)
        assert "gave two results" in start(solve, f"{strength}", 60, act, words[0], first), strength
    """, tmp_path, form)


def test_an_energy_in_float_may_underflow_in_an_onset(tmp_path: Path) -> None:
    check("""
    u, inputs = np.zeros((8, 8, 8), "f4"), [0.0]
    def advance(amplitudes):
        u[...] = np.roll(u, 1, 2)
        push = np.float32(amplitudes[0])
        inputs[0] += float(np.sum(push * (2 * u[:, :, 0] + push)))
        u[:, :, 0] += push
    def report():
        net_input, inputs[0] = inputs[0], 0.0
        return float(np.sum(u * u)), net_input
    with sbx.Run(comm, steps=200, checkpoint_folder="out", compress="round_off", progress=False,
                 checkpoint_every_steps=10) as run:
        run.protect_field("u", u, (16, 8, 8), ((8 * comm.rank, 0, 0), (8, 8, 8)))
        run.no_inputs()
        run.solve(advance=advance, sources=lambda n: [np.exp(-((n - 300) / 40)**2)],
                  energy=lambda: float(np.sum(u * u)), report=report)""", tmp_path)
