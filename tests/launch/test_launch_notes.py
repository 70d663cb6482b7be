"""A launcher remembers its job's inputs, though every machine that read them is lost."""
from collections.abc import Iterator
from pathlib import Path

import pytest

from bench.rig import BUILD
from tests.launch.nodes import Nodes, sbx, wait_for
from tests.wave.solver import small_shot, write_run

WAVE = BUILD / "bin/sbx-wave"
REFUSAL = "has changed since this job began"


@pytest.fixture
def nodes(tmp_path: Path) -> Iterator[Nodes]:
    three = Nodes(tmp_path, 3)
    yield three
    three.close()


@pytest.mark.parametrize("steps", [20, 7], ids=["same", "edited"])
def test_a_spare_with_no_copy_runs_only_the_same_run_file(tmp_path: Path, nodes: Nodes,
                                                          steps: int) -> None:
    """The first start fails for a folder in the way, and a later one waits to be killed.

    That is the first whose node has heard of the inputs. The vote on it has told the others.
    """
    run, out, failed = write_run(tmp_path, small_shot(steps=20)), tmp_path / "out", tmp_path / "f"
    (out / "traces.npy/in the way").mkdir(parents=True)
    script = (f'test -e {failed} && exec "$@"; test "$SBX_JOB_NOTES" || exec "$@"; rm -r {out}; '
              f"echo $SBX_MEMBER > {failed}.new; mv {failed}.new {failed}; exec sleep 1000")
    nodes.options = ["--ranks", 1, "--spares", 2, "--timeout", 2]
    nodes.program = ["sh", "-c", script, "sh", WAVE, run, "--out", out]
    nodes.start()
    wait_for(failed.exists)
    write_run(tmp_path, small_shot(steps=steps))
    nodes.kill(int(failed.read_text()))
    spares = list(nodes.running)
    assert nodes.wait() == [0 if steps == 20 else 64] * 2
    assert any(REFUSAL in nodes.log(spare) for spare in spares) == (steps != 20)


@pytest.mark.parametrize("lost, code", [("out/traces.npy", 0), ("out", 64)])
def test_a_supervisor_remembers_for_ranks_on_other_hosts(tmp_path: Path, lost: str,
                                                         code: int) -> None:
    """They cannot reach its files. A copy in --out serves while that is there."""
    run, out = write_run(tmp_path, small_shot(steps=20)), tmp_path / "out"
    (out / "traces.npy/in the way").mkdir(parents=True)
    script = ('SBX_JOB_ROLL=/no/roll "$@"; code=$?; test $SBX_JOB_START = 1 || exit $code; '
              f'rm -r {tmp_path / lost}; sed -i "s/^steps = 20/steps = 7/" {run}; exit 70')
    result = sbx("supervise", "--", "sh", "-c", script, "sh", WAVE, run, "--out", out)
    assert (result.returncode, REFUSAL in result.stderr) == (code, code == 64), result.stderr
    assert code != 0 or '"steps": 20' in (out / "summary.json").read_text()
