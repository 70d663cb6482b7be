"""With ten times as much of one thing, no start, save or end may grow faster than what it must
read or write. Each job is sbx-wave's, is lossy, has an archive, and resumes a stored history."""
import collections
from collections.abc import Callable
from pathlib import Path

import numpy as np
import pytest

from tests.support.mpirun import BUILD, declared
from tests.wave.solver import Array, Keys, small_shot, solve, write_run

FACTOR, STEPS, FURTHER = 10, 120, 18
WORK = "lookups", "bytes read", "bytes written", "bytes allocated"
# So much depends on which thread was first, and on what was still being archived.
NOISE = np.array([1000, 100_000, 100_000, 5_000_000])
SLACK = 1.5
Job = Callable[[Path, int], Keys]  # leaves a history, and returns the keys that go on from it


def keys_of(folder: Path, **changes: object) -> Keys:
    return small_shot(**{"compress": "always", "steps": STEPS, "budget_steps": 100_000,
                         "checkpoint_every_s": 600, "checkpoint_copies": 2, "positions": "nearest",
                         "archive": str(folder / "archive"), **changes})


def run(folder: Path, keys: Keys) -> None:
    solve(write_run(folder, keys), folder / "out", [1, 1], [folder / "m0", folder / "m1"])


def history(folder: Path, **changes: object) -> Keys:
    run(folder, keys := keys_of(folder, **changes))
    last = keys["steps"]
    return keys | {"steps": last + FURTHER, "checkpoint_every_steps": last + FURTHER // 2}


def places(count: int) -> list[list[float]]:
    nodes = np.random.RandomState(count).randint([17, 15, 20], size=(count, 3))
    return [list(map(float, place)) for place in nodes * small_shot()["spacing_m"]]


def steps(folder: Path, size: int) -> Keys:
    return history(folder, steps=STEPS * size, boundary={"kind": "periodic"})


def sources(folder: Path, size: int) -> Keys:
    return history(folder, sources=[small_shot()["sources"][0] | {"position_m": place}
                                    for place in places(50 * size)])


def receivers(folder: Path, size: int) -> Keys:
    return history(folder, receivers_m=places(100 * size))


def frames(folder: Path, size: int) -> Keys:
    return history(folder, steps=STEPS * size, boundary={"kind": "periodic"},
                   snapshot_every_steps=20, snapshot_bound=1e-3)


def snapshots(folder: Path, size: int) -> Keys:
    return history(folder, steps=STEPS * size, boundary={"kind": "periodic"},
                   snapshot_every_steps=40)


def shots(folder: Path, size: int) -> Keys:
    rows = [f"{shot},{x},{y},{z}\n" for shot, (x, y, z) in enumerate(places(2 * size + 1))]
    (folder / "shots.csv").write_text("".join(["shot,x_m,y_m,z_m\n", *rows[:-1]]))
    keys = keys_of(folder, shots={"file": "shots.csv"}, checkpoint_every_steps=STEPS // 2 + 1,
                   wavelet={"peak_hz": 15.0, "delay_s": 0.09, "amplitude": 1e9})
    del keys["sources"]
    run(folder, keys)
    (folder / "shots.csv").write_text("".join(["shot,x_m,y_m,z_m\n", *rows]))
    return keys


def restarts(folder: Path, size: int) -> Keys:
    for last in range(STEPS - 2 * size, STEPS):
        history(folder, steps=last)
    return history(folder)


def output_files(folder: Path, size: int) -> Keys:
    keys = history(folder)
    for number in range(500 * size):
        (folder / f"out/plot_{number}.png").touch()
    return keys


def axis(folder: Path, size: int) -> Keys:
    """Smaller arrays would be parked in memory, and only the long ones on the disk."""
    return history(folder, grid=[400 * size, 20, 20], receivers_m=[[300.0, 50.0, 30.0]])


def work(job: Job, folder: Path, size: int) -> dict[str, Array]:
    (folder / "counts").mkdir(parents=True)
    keys = job(folder, size)
    with declared(LD_PRELOAD=str(BUILD / "test-bin/libwork_counter.so"),
                  SBX_COUNTS=str(folder / "counts")):
        run(folder, keys)
    found = {phase: np.zeros(len(WORK), int) for phase in ("start", "save", "end")}
    for file in (folder / "counts").iterdir():
        at = collections.defaultdict(list)
        for event, *counts in map(str.split, file.read_text().splitlines()):
            at[event].append(np.array(counts, int))
        if at["checkpoint_begun"]:
            found["start"] += at["checked"][0]
            # What a start leaves to its other threads may fall into any one save.
            found["save"] += np.subtract(at["checkpoint_saved"], at["checkpoint_begun"]).min(axis=0)
            found["end"] += at["exit"][0] - at["checked"][0]
    return found


LOOKUPS, READS, WRITES, COMPUTING = WORK
# What must grow in proportion. Nothing else may grow at all.
MUST_GROW: dict[Job, dict[str, tuple[str, ...]]] = {
    steps: {"end": (READS, WRITES)},  # the traces
    sources: {"start": (COMPUTING,)},
    receivers: {"start": (READS, COMPUTING), "end": (READS, WRITES, COMPUTING)},
    frames: {"end": (READS, WRITES)},  # Exit code 0 has read the archive.
    snapshots: {"start": (LOOKUPS, READS), "end": WORK},
    shots: {"start": (LOOKUPS, READS, COMPUTING), "end": (LOOKUPS, READS, COMPUTING)},
    restarts: {},
    output_files: dict.fromkeys(("start", "end"), (LOOKUPS, COMPUTING)),  # They list --out.
    axis: dict.fromkeys(("start", "save", "end"), (READS, WRITES, COMPUTING)),
}


@pytest.mark.parametrize("job", MUST_GROW)
def test_work_grows_no_faster_than_it_must(job: Job, tmp_path: Path) -> None:
    usual, large = (work(job, tmp_path / f"{size:02}", size) for size in (1, FACTOR))
    for phase, counts in usual.items():
        print(phase, counts, large[phase])
        assert counts[WORK.index(WRITES)] > 0
        growth = [FACTOR if kind in MUST_GROW[job].get(phase, ()) else 1 for kind in WORK]
        excess = large[phase] > SLACK * counts * growth + NOISE
        assert not excess.any(), f"the {phase} has too many {np.compress(excess, WORK)}"
