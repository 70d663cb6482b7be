"""`sbx run --rate` and `--kill`."""
import json
import subprocess
from pathlib import Path

import numpy as np
import pytest

from tests.launch.nodes import sbx
from tests.support.mpirun import BUILD

BASIN = Path(__file__).resolve().parents[2] / "examples/basin.toml"
needs_namespaces = pytest.mark.skipif(
    subprocess.run(["unshare", "--map-root-user", "--net", "/sbin/tc", "qdisc"],
                   capture_output=True).returncode != 0,
    reason="it needs network namespaces and iproute2")


def solve(folder: Path, *options: object) -> "subprocess.CompletedProcess[str]":
    return sbx("run", "--machines", 3, "--ranks", 3, "--store", folder / "stores", *options, "--",
               BUILD / "bin/sbx-wave", BASIN, "--out", folder / "out", "--set", "compress=off",
               "--set", "steps=150", "--set", "checkpoint_every_steps=10")


@needs_namespaces
def test_one_command_tries_a_slow_network_with_a_spare_and_a_kill(tmp_path: Path) -> None:
    assert solve(tmp_path / "plain").returncode == 0
    result = solve(tmp_path, "--rate", 5, "--spares", 1, "--kill", 1)
    assert result.returncode == 0 and "killing machine1" in result.stderr, result.stderr
    summary = json.loads((tmp_path / "out/summary.json").read_text())
    # No load can make the bytes quicker than their links.
    assert summary["step_s_p50"] > 0.6 * summary["bytes_sent"] / 150 / (3 * 5e6)
    assert summary["restarts"] == 1 and list((tmp_path / "stores/machine3").rglob("*.piece"))
    assert np.array_equal(np.load(tmp_path / "out/traces.npy"),
                          np.load(tmp_path / "plain/out/traces.npy"))


@pytest.mark.parametrize("options", [
    "--rate 0", "--rate -1", "--rate nan", "--rate 25MB", "--rate 1e9", "--kill -1", "--kill 1.5",
    "--kill 3 --spares 1"])
def test_a_bad_rate_or_victim_is_refused_before_anything_is_stored(tmp_path: Path,
                                                                   options: str) -> None:
    result = solve(tmp_path, *options.split())
    assert result.returncode == 64 and options.split()[0] in result.stderr
    assert not list(tmp_path.iterdir())
