"""A run with no test steps takes each step once, and resumes only on what it has declared."""
from pathlib import Path

import numpy as np
import pytest

from tests.checkpoint.folders import PRELUDE, exported
from tests.support.mpirun import PYTHON, Result, declared, mpirun

# The step is not linear, and counts its calls. The words are NAME=VALUE settings.
CLIENT = """
    given = dict(stop=-1, steps=40, gain=1.0, faint=1e-9, first=0.0, declares=1, tests=0)
    given |= {name: float(value) for name, value in (word.split("=") for word in words)}
    gain, calls = np.full(1, given["gain"]), []
    u += given["first"]
    def advance(amplitudes):
        calls.append(amplitudes)
        u[...] = np.sin(gain * u) + amplitudes[0] + 1e9 * amplitudes[1]
    def sources(n):
        return [np.cos(n), given["faint"] if n == 3 else 0]
    def after_step(n):
        if n == given["stop"]:
            run.end_here("for_now")
    with sbx.exit_on_error(), sbx.Run(comm, steps=int(given["steps"]), checkpoint_folder="out",
                                      checkpoint_every_steps=10, compress="always",
                                      progress=False) as run:
        run.protect_field("u", u, *where)
        if given["declares"]:
            run.input("gain", gain)
        if not given["tests"]:
            run.no_test_steps()
        begun = []
        run.solve(advance=advance, after_step=after_step, before_steps=begun.append,
                  sources=sources,
                  energy=(lambda: float(np.sum(u * u))) if given["tests"] else None)
        if not given["tests"]:
            assert [a[0] for a in calls] == [np.cos(n) for n in range(begun[0], run.steps_done())]
            assert run.statistics().error_estimate == 0"""


def start(client: str, root: Path, *words: str, code: int = 0, machines: int = 2) -> Result:
    """The program needs a file, which is its identity."""
    (root / "client.py").write_text(PRELUDE + client)
    return mpirun([PYTHON, root / "client.py", root, *words], [machines], code)


def plain(steps: int) -> float:
    u = 0.0
    for n in range(steps):
        u = np.sin(u) + np.cos(n) + (1e9 * 1e-9 if n == 3 else 0)
    return u


def test_it_resumes_and_is_extended_on_other_ranks(tmp_path: Path) -> None:
    start(CLIENT, tmp_path, "stop=17")
    assert "step 17" in start(CLIENT, tmp_path, machines=3).stderr
    assert exported(tmp_path, "out") == pytest.approx(plain(40), rel=1e-12)
    start(CLIENT, tmp_path, "steps=45", machines=3)
    assert exported(tmp_path, "out") == pytest.approx(plain(45), rel=1e-12)


def test_an_edit_is_refused_and_loses_nothing(tmp_path: Path) -> None:
    start(CLIENT, tmp_path, "stop=17")
    for edit, cause in {"gain=1.01": "gain", "faint=1.01e-9": "source 1,",
                        "first=0.5": "another state", "tests=1": "with no test steps"}.items():
        assert cause in start(CLIENT, tmp_path, edit, code=64).stderr
    edited = CLIENT.replace("np.sin", "np.tanh")
    assert "edited or rebuilt" in start(edited, tmp_path, code=64).stderr
    start(CLIENT, tmp_path)
    assert exported(tmp_path, "out") == pytest.approx(plain(40), rel=1e-12)


def test_it_needs_inputs_or_a_fingerprint(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    assert "call input" in start(CLIENT, tmp_path, "declares=0", code=64).stderr
    monkeypatch.setenv("SBX_FINGERPRINT", "shot 1")
    start(CLIENT, tmp_path, "declares=0", "stop=17")
    assert "source 1" in start(CLIENT, tmp_path, "declares=0", "faint=0", code=64).stderr
    start(CLIENT + "; print(u.sum())", tmp_path, "declares=0")
    assert exported(tmp_path, "out") == pytest.approx(plain(40), rel=1e-12)


def test_a_tested_run_goes_on_untested_under_a_fingerprint(
        tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    start(CLIENT, tmp_path, "tests=1", "stop=17")
    assert "fingerprint" in start(CLIENT, tmp_path, code=64).stderr
    monkeypatch.setenv("SBX_FINGERPRINT", "shot 1")
    assert "step 17" in start(CLIENT, tmp_path).stderr
    assert exported(tmp_path, "out") == pytest.approx(plain(40), rel=1e-12)


def test_under_a_fingerprint_a_step_may_replace_an_advance(
        tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("SBX_FINGERPRINT", "shot 1")
    numbered = CLIENT.replace("advance=advance,", "step=lambda n: advance(sources(n)),").replace(
        "sources=sources,", "")
    assert numbered != CLIENT
    for client, stop in (CLIENT, 17), (numbered, 25), (CLIENT, -1):
        start(client, tmp_path, f"stop={stop}")
    assert exported(tmp_path, "out") == pytest.approx(plain(40), rel=1e-12)


@declared(SBX_UPSTREAM="redo")
def test_a_stage_whose_step_sums_an_earlier_result_is_not_left_stale(tmp_path: Path) -> None:
    stages = """
    image = np.zeros(u.shape)
    with sbx.exit_on_error():
        with open_run("first", int(words[0]), compress="off") as run:
            run.protect_field("u", u, *where)
            run.solve(**count(u))
        with sbx.Run(comm, steps=5, checkpoint_folder="second", checkpoint_fingerprint="second",
                     progress=False) as run:
            run.protect_field("v", v, *where)
            run.protect_image("image", image, *where)
            run.no_test_steps()
            run.solve(lambda n: (np.add(v, 1, out=v), np.add(image, u * v, out=image)))
    assert np.all(image == 15 * int(words[0])), image.max()"""
    for steps in "10", "20":
        start(stages, tmp_path, steps)


def test_a_resume_gives_a_sign_of_life_for_each_step_that_it_lists(tmp_path: Path) -> None:
    client = """
    pulses = Path(f"pulses{comm.rank}-{words[0]}").resolve()
    pulses.mkdir()
    os.environ["SBX_PULSE"] = str(pulses)
    import time
    beats = lambda: int(np.fromfile(pulses / str(os.getpid()), np.int64, 1)[0])
    seen = []
    def sources(n):
        # The last call's return is a sign once the list has lasted a while, and soon shows.
        if n < 20 and words[0] == "30":
            deadline = time.monotonic() + (0.2 if n < 10 else 60)
            while (n < 10 or beats() == seen[-1]) and time.monotonic() < deadline:
                time.sleep(0.01)
            seen.append(beats())
        return [1.0]
    with sbx.exit_on_error(), sbx.Run(comm, steps=int(words[0]), checkpoint_folder="out",
                                      progress=False) as run:
        run.protect_field("u", u, *where)
        run.no_inputs()
        run.no_test_steps()
        run.solve(advance=lambda amplitudes: np.add(u, amplitudes[0], out=u), sources=sources)
    assert words[0] == "20" or len(set(seen[10:])) == 10, seen"""
    for steps in ("20", "30"):
        start(client, tmp_path, steps)
