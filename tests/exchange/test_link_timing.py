"""The link's timing among many machines, on capped links."""
import json
from dataclasses import replace
from pathlib import Path

import pytest

from bench import workloads
from bench.rig import BUILD, Command, Job, Rig, RigError

MACHINES = 17
RATE = 1e6  # So slow that a busy host's delays are a small part of a timing.


def test_one_slow_machine_among_many_does_not_set_the_timing(tmp_path: Path) -> None:
    try:
        rig = Rig(MACHINES, RATE)
    except RigError as error:
        pytest.skip(str(error))
    workload = replace(workloads.LONG_RUN, grid=(34, 34, 16), layout="slabs", steps=2)
    command: Command = [BUILD / "bin/sbx-wave", workload.write(tmp_path), "--out", tmp_path / "out",
                        "--set", "compress=off", "--set", "checkpoint_every_s=0"]
    with rig:
        rig.set_rate(RATE / 4, [5])
        Job(rig, tmp_path, MACHINES, command).wait(300)
    events = [json.loads(line) for file in tmp_path.glob("store*/**/events.jsonl")
              for line in file.read_text().splitlines()]
    speeds = [event["link_bytes_per_s"] for event in events if "link_bytes_per_s" in event]
    assert speeds and all(0.5 < speed / (MACHINES * RATE) < 2 for speed in speeds), speeds
