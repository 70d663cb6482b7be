"""Runs the scripts of the open bugs. Each exits with 0 once its bug is mended, and until then must
fail in the way that `expected.toml` states. Each runs in namespaces of its own, so its processes
and mounts end with it."""
import os
import re
import subprocess
import sys
import tempfile
import tomllib
from pathlib import Path

import pytest

HERE = Path(__file__).parent
EXPECTED = tomllib.loads((HERE / "expected.toml").read_text())
SCRIPTS = {path.stem: path for path in (HERE / "cases").rglob("[!_]*.py")}
LIMIT_S = 600
GRACE_S = 10  # A script that is interrupted thaws the disks that it froze.
ISOLATED = ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc",
            "bash", "-c", 'mount -t tmpfs none /dev/shm && ip link set lo up && "$@"; exit $?', "-"]


def run(name: str) -> tuple[int, str]:
    """Returns the script's exit code and its last line."""
    limited = ["timeout", "--foreground", "--signal=INT", f"--kill-after={GRACE_S}", str(LIMIT_S)]
    with tempfile.TemporaryDirectory() as scratch:
        os.chmod(scratch, 0o755)  # Some scripts run their job as an ordinary user.
        environment = {"PYTHONPATH": str(HERE / "support"), "PYTHONDONTWRITEBYTECODE": "1",
                       "TMPDIR": scratch}
        done = subprocess.run([*ISOLATED, *limited, sys.executable, SCRIPTS[name]],
                              stdin=subprocess.DEVNULL, capture_output=True, text=True,
                              errors="replace", env=os.environ | environment)
    print(done.stdout, done.stderr)
    return done.returncode, (done.stdout.strip() or done.stderr.strip()).rpartition("\n")[2]


@pytest.mark.parametrize("name", EXPECTED)
def test_it_fails_as_stated(name: str) -> None:
    expected = EXPECTED[name]
    if "needs" in expected and expected["needs"] not in os.environ:
        pytest.skip(f"it needs {expected['needs']}")
    if "CI" not in os.environ and subprocess.run([*ISOLATED, "true"]).returncode != 0:
        pytest.skip("namespaces need root")
    code, line = run(name)
    if code != 0 and re.match(".*".join(map(re.escape, expected["says"].split("*"))), line):
        pytest.xfail(line)
    outcome = f"it fails in another way: {line}" if code != 0 else f"it passes: {line}"
    if expected.get("race"):
        pytest.skip(outcome)
    pytest.fail(outcome)
