"""Turns a run that has finished into one that failed just before its end."""
import shutil
from pathlib import Path


def lose_the_result(out: Path, stores: Path | None = None) -> None:
    """A result is saved losslessly. Without it, the next start gets the rounded checkpoint that
    the run must have saved one step earlier."""
    manifests = list((stores or out).glob("*/checkpoints/*/*.manifest"))
    *_, rounded, result = sorted({path.stem for path in manifests})
    assert int(rounded.split("-step")[1]) + 1 == int(result.split("-step")[1])
    for path in manifests:
        if path.stem == result:
            path.unlink()
    shutil.rmtree(out / ".sbx")
