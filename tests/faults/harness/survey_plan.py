"""What survey_client.py is told to do."""
import json
import sys
from dataclasses import asdict, dataclass, field, replace
from pathlib import Path
from typing import Any

CLIENT = "tests.faults.harness.survey_client"


@dataclass(frozen=True)
class Plan:
    shape: str  # a function of the client
    shots: int
    steps: int = 120
    every_steps: tuple[int, ...] = (20,)  # between saves, for each shot in turn
    faint: tuple[int, ...] = ()  # the shots that need a second pass, if they are lossy
    frames: bool = True  # whether each shot appends to its series
    damping: float = 0  # With none the verdict is quick, and with a little it needs a twin.
    step_s: float = 0.002  # so that several steps pass during a save
    options: dict[str, Any] = field(default_factory=dict)  # for each sbx.Run
    out: str = ""

    def command(self, out: Path, keys: dict[str, object]) -> list[str]:
        plan = replace(self, out=str(out / "results"), options={**keys, **self.options})
        return [sys.executable, "-m", CLIENT, json.dumps(asdict(plan))]
