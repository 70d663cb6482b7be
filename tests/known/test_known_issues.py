"""Each script of `cases` shows a bug of docs/known-issues.md, and exits with 0 once that is
mended. Each runs in namespaces of its own, so its processes and mounts end with it."""
import os
import subprocess
import sys
from pathlib import Path

import pytest

HERE = Path(__file__).parent
LIMIT_S = 75
GRACE_S = 10  # A script that is interrupted thaws the disks that it froze.
ISOLATED = ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc",
            "bash", "-c", 'mount -t tmpfs none /dev/shm && ip link set lo up && "$@"; exit $?', "-"]


def can_isolate() -> bool:
    return subprocess.run([*ISOLATED, "true"], capture_output=True).returncode == 0


@pytest.mark.xfail(reason="a known issue", strict=False)
@pytest.mark.parametrize("name", sorted(case.stem for case in HERE.glob("cases/*.py")))
def test_it_is_mended(name: str, tmp_path_factory: pytest.TempPathFactory) -> None:
    if not can_isolate():
        pytest.skip("namespaces need root")
    scratch = tmp_path_factory.mktemp("case")
    limited = ["timeout", "--foreground", "--signal=INT", f"--kill-after={GRACE_S}", str(LIMIT_S)]
    environment = {"PYTHONPATH": str(HERE / "support"), "PYTHONDONTWRITEBYTECODE": "1",
                   "TMPDIR": str(scratch)}
    with open(scratch / "log", "w") as log:
        done = subprocess.run([*ISOLATED, *limited, sys.executable, HERE / f"cases/{name}.py"],
                              stdin=subprocess.DEVNULL, stdout=log, stderr=log,
                              env=os.environ | environment, timeout=LIMIT_S + 2 * GRACE_S)
    if done.returncode != 0:
        last_line = (scratch / "log").read_text(errors="replace").strip().rpartition("\n")[2]
        pytest.xfail(f"exit code {done.returncode}: {last_line[:300]}")
