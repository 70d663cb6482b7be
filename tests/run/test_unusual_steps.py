"""Steps that test steps could spoil: they keep a first result, iterate, or are never reached."""
from pathlib import Path

import pytest

from tests.checkpoint.folders import start

# `shift` moves a field along the cut axis.
PRELUDE = """
    lines = np.zeros((12, 2, 4))
    def open_shift(compress, steps, **options):
        global there, back
        run = open_run(compress, steps, compress=compress, **options)
        u[...] = np.random.default_rng(comm.rank).normal(size=u.shape)
        run.protect_field("u", u, *where)
        there = run.plan_transpose(float, where[1], ((0, 2 * comm.rank, 0), lines.shape))
        back = run.plan_reverse(there)
        return run
    def shift(field, by):
        there.exchange(field, lines)
        back.exchange(np.roll(lines, by, 0), result := np.empty_like(u))
        return result
    def energy():
        return float(np.sum(u * u))
    def norm(field):
        return comm.allreduce(float(np.sum(field * field))) ** 0.5
    def expect_lossy_and_right(solve):
        statistics, lossy = solve("always"), u.copy()
        solve("off")
        assert 0 < norm(lossy - u) < 3e-3 * norm(u)  # The peak may have been higher.
        assert statistics.steps_given_up == 0
"""
# From step 200 on it exchanges a source's pattern, in every call or `once`, and keeps the first.
KEPT = """
    def solve(compress):
        pattern, kept = np.random.default_rng(9 + comm.rank).normal(size=lines.shape), []
        with sbx.exit_on_error(), open_shift(compress, 230, validated="validated" in words,
                                             checkpoint_fingerprint=compress) as run:
            plan = back if "shared" in words else run.plan_reverse(there)
            def fetch(n):
                if n >= 200 and not ("once" in words and kept):
                    kept.append(0 * u)
                    plan.exchange(pattern, kept[-1])
            fetch(200 * (compress == "off"))
            def step(n):
                fetch(n * ("ahead" in words))
                u[...] = shift(u, 1)
                fetch(n * ("ahead" not in words))
                u[...] += np.sin(n) * kept[0] if n >= 200 else 0
            def after_step(n):
                if "stop" in words and n == 10:
                    os.kill(os.getpid(), signal.SIGUSR1)
            run.solve(step, energy, after_step=after_step)
            return run.statistics()
    expect_lossy_and_right(solve)"""
IMPLICIT = """
    def advance(amplitudes):
        u[...] = mean = shift(u, 1)
        for turn in range(100):
            residual = u + (shift(mean, 1) - shift(mean, -1)) / 32 - mean
            mean += residual
            if not norm(residual) > 1e-8 * norm(u):
                return np.copyto(u, 2 * mean - u)
        comm.Abort(3)
    def solve(compress):
        with sbx.exit_on_error(), open_shift(compress, 40) as run:
            run.solve(advance=advance, energy=energy)
            return run.statistics()
    expect_lossy_and_right(solve)"""
# Its first step is longer than the others, and each transposes a medium of ones.
MEDIUM = """
    def step(n):
        u[...] = shift(u if n > 0 else shift(u, 0), 1)
        of_medium.exchange(np.ones(lines.shape), v)
        u[...] *= v
    with sbx.exit_on_error(), open_shift("always", 60) as run:
        of_medium = run.plan_reverse(there)
        run.solve(step, energy)
        assert run.statistics().lossy_uses == 2"""
# From step 300 on, the field travels in another unit.
EARLY_END = """
    def step(n):
        assert n < 1000
        unit = 1 if n < 300 else 2.0 ** 12
        u[...] = shift(u / unit, 1) * unit
    def solve(compress):
        with sbx.exit_on_error(), open_shift(compress, 20_000, validated=True) as run:
            run.solve(step, energy, after_step=lambda n: run.end_here() if n == 400 else None)
            return run.statistics()
    expect_lossy_and_right(solve)"""


@pytest.mark.parametrize("habit", ["own", "shared", "validated", "validated once ahead"])
def test_a_first_result_that_a_step_keeps_is_real(tmp_path: Path, habit: str) -> None:
    start(PRELUDE + KEPT, tmp_path, *habit.split())


def test_it_is_real_after_a_resume_with_no_sweep(tmp_path: Path) -> None:
    start(PRELUDE + KEPT, tmp_path, "stop", code=75)
    start(PRELUDE + KEPT, tmp_path)


def test_a_validated_step_that_has_kept_a_copy_is_refused(tmp_path: Path) -> None:
    said = start(PRELUDE + KEPT, tmp_path, "validated", "once", "ahead", "shared", code=64).stderr
    assert "step 200 made other exchanges" in said


@pytest.mark.parametrize("unit", ["1", "1e-9"])
def test_a_copy_kept_from_an_older_use_of_its_plan_is_refused(tmp_path: Path, unit: str) -> None:
    program = PRELUDE + KEPT.replace("exchange(pattern,", f"exchange({unit} * pattern,")
    assert "a plan of its own" in start(program, tmp_path, "ahead", "shared", code=64).stderr


@pytest.mark.parametrize("change", [("np.sin(n)", "np.sin(n - 200)"),
                                    ("(pattern,", "(comm.rank * pattern,")])
def test_so_is_one_that_is_silent_at_first_or_on_a_rank(tmp_path: Path,
                                                        change: tuple[str, str]) -> None:
    program = PRELUDE + KEPT.replace(*change)
    assert "a plan of its own" in start(program, tmp_path, "ahead", "shared", code=64).stderr


def test_a_step_may_read_each_result_of_an_older_use(tmp_path: Path) -> None:
    program = PRELUDE + KEPT.replace("np.sin(n) * kept[0]", "np.sin(n - 200) * kept[-1]")
    start(program, tmp_path, "ahead", "shared")


@pytest.mark.parametrize("factor", ["1e-9", "comm.rank"])
def test_a_step_may_discard_its_state_sent_by_an_older_use(tmp_path: Path, factor: str) -> None:
    arrays = f"{factor} * u.reshape(lines.shape), unread := 0 * u"
    start(PRELUDE + KEPT.replace("pattern, kept[-1]", arrays), tmp_path, "ahead", "shared")


def test_an_iteration_on_the_true_residual_ends_in_rough_steps(tmp_path: Path) -> None:
    start(PRELUDE + IMPLICIT, tmp_path)


def test_a_longer_step_gives_a_transposed_medium_no_noise(tmp_path: Path) -> None:
    start(PRELUDE + MEDIUM, tmp_path)


def test_a_validated_run_looks_only_at_its_next_steps(tmp_path: Path) -> None:
    start(PRELUDE + EARLY_END, tmp_path)
