"""Release 0.3 took 80 of 160 steps, with no snapshots. A new folder on the same stores asks for one
every 40 steps. It must have all four, but gets only those after step 80. With `control` both jobs
are of this version.
"""
from starts import *

RELEASE = Path(__file__).resolve().parents[2] / "release"


def solve(out, *settings):
    program = WAVE, RELEASE / "run.toml", "--out", out, *(f"--set={one}" for one in settings)
    a, b = (("-n", 1, "env", f"SBX_MACHINE={m}", f"SBX_STORE={work / m}", *program) for m in "ab")
    return sh(*MPIRUN.split(), *a, ":", *b)


if control:
    solve("first", "steps=80", "snapshot_every_steps=0").check_returncode()
else:
    sh("tar", "-xf", RELEASE / "stores-0.3.tar.xz").check_returncode()
code = solve("film", "snapshot_every_steps=40").returncode
steps = sorted(int(path.stem[6:]) for path in work.glob("film/state_*.npy"))
verdict(steps == [40, 80, 120, 160], f"exit {code}; it has the snapshots of steps {steps}")
