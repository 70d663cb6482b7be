"""The tutorial's commands do what its page says."""
import json
import re
from pathlib import Path

import pytest

from tests.support.mpirun import BUILD, ROOT, needs_open_mpi, run


@needs_open_mpi
def test_its_commands_as_they_stand(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(tmp_path)
    Path("examples").symlink_to(ROOT / "examples")
    Path("build").mkdir()
    for folder in "bin", "examples":
        Path("build", folder).symlink_to(BUILD / folder)
    commands = re.findall(r"```sh\n(.*?)```", (ROOT / "docs/tutorial.md").read_text(), re.S)

    result = run(["bash", "-e", "-c", "".join(commands)])

    trial = Path("build/trial")
    assert json.loads((trial / "basin/summary.json").read_text())["restarts"] >= 1
    before, *ports = map(float, re.findall(r"norm of u: (\S+)", result.stdout))
    assert ports == pytest.approx([before, before], rel=1e-3)
    assert re.findall(r"verdict: (\w+), in", result.stderr)[-2:] == ["balanced", "balanced"]
    by_fftw, by_sbx = map(float, re.findall(r"step 160/160 .*?ratio (\S+)", result.stderr)[-2:])
    assert by_fftw > 2.5 and by_sbx > 8
    for folder in "basin", "fft":
        assert (trial / folder / "report.html").is_file()
