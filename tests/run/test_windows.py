"""Programs that add a window in each start. Their old steps must keep what they read."""
from pathlib import Path

import pytest

from tests.checkpoint.folders import start
from tests.support.mpirun import needs_open_mpi

pytestmark = needs_open_mpi

# Takes the window, and the folder of the sum. Each step of window k adds 2 * k.
PROGRAM = """
    k, image = int(words[0]), np.zeros(u.shape)
    for folder, steps in RUNS:
        with sbx.exit_on_error():
            u[...] = 0
            forward = open_run(folder, steps, compress="off")
            forward.protect_field("u", u, *where)
            frames = sbx.Series(forward, "frames", u.dtype, *where)
            forward.solve(**count(u), after_step=lambda n: frames.append(n, u))
    def add(n):
        image[...] += TERM
    with sbx.exit_on_error(), open_run(words[1], STEPS, compress="off") as run:
        "independent" in words and run.independent()
        run.protect_field("v", v, *where)
        run.protect_image("image", image, *where)
        LOOP
    comm.rank or print(image.flat[0])"""
EXTENDED = "[('forward', 2 * k)]"
ROUTES = {"extended": (EXTENDED, "u"),
          "added": ("[(f'w{i}', 2 * i) for i in range(1, k + 1)]", "u"),
          "skipped": ("[(f'w{k}', 2 * k)]", "u"),
          "newest frame": (EXTENDED, "frames.read(2 * k)"),
          "backward": (EXTENDED, "frames.read(2 * k - 1 + n % 2) + 0.5")}
BY_HAND = """for n in range(run.restore(), 2 * k):
            v += 1
            add(n + 1)
            run.end_step()
        run.finish()"""
LOOPS = {"finished": ("2 * k", "run.solve(**count(v), after_step=add)"),
         "stopped": ("6", """run.solve(**count(v), after_step=lambda n: (
            n > 2 * k and sys.exit(), add(n), run.save_next()))"""),
         "no budget": ("0, checkpoint_fingerprint=words[1]", BY_HAND)}
LOOPS["stopped and extended"] = "min(2 * k + 1, 6)", LOOPS["stopped"][1]


def program_of(route: str, loop: str) -> str:
    text = PROGRAM
    for name, part in zip(("RUNS", "TERM", "STEPS", "LOOP"), ROUTES[route] + LOOPS[loop]):
        text = text.replace(name, part)
    return text


@pytest.mark.parametrize("loop", LOOPS)
@pytest.mark.parametrize("route", ROUTES)
def test_a_sum_is_asked_and_both_ways_lead_on(route: str, loop: str, tmp_path: Path,
                                              monkeypatch: pytest.MonkeyPatch) -> None:
    program = program_of(route, loop)
    # That word says nothing about the frames that a run reads.
    word = "independent" if "frames" in ROUTES[route][1] else ""
    start(program, tmp_path, 1, "sum", word)
    assert "SBX_WINDOWS=1" in start(program, tmp_path, 2, "sum", word, code=64).stderr
    monkeypatch.setenv("SBX_WINDOWS", "1")
    start(program, tmp_path, 2, "sum", word)
    assert float(start(program, tmp_path, 3, "sum", word).stdout) == 2 * (2 + 4 + 6)
    monkeypatch.delenv("SBX_WINDOWS")
    assert float(start(program, tmp_path, 3, "new", word).stdout) == 6 * 6
