"""The audit and each tier of the verdict go on where they were, on any ranks, and miss nothing."""
import itertools
import json
from pathlib import Path
from typing import Any

import pytest

from tests.support.mpirun import PYTHON, mpirun, needs_open_mpi

pytestmark = needs_open_mpi
# Strings along x. Each start asks for a stop after `life` test steps at the end.
PROGRAM = """
import json, os, signal, sys, numpy as np, sbx
from mpi4py import MPI
comm, N, job = MPI.COMM_WORLD, 24, json.loads(sys.argv[2])
os.environ["SBX_STORE"] = f"{sys.argv[1]}/m{comm.rank}"
steps, faint, calls, has_ended = job["steps"], job.get("faint"), 0, False
first, end = N * comm.rank // comm.size, N * (comm.rank + 1) // comm.size
rows, columns = ((first, 0, 0), (end - first, 1, N)), ((0, 0, first), (N, 1, end - first))
x, _, z = np.meshgrid(np.arange(first, end), [0], np.arange(N), indexing="ij")
u = np.cos(2 * np.pi * x / N) * np.where(z == N - 1, faint or 1, np.cos(0.1 * z))
u = u.astype(job.get("type", "f8"))
v, force, lines = (np.zeros(box[1], u.dtype) for box in (rows, rows, columns))
kept = np.full(N, job["kept"], u.dtype)
if "hidden" in job:
    u[..., 3], kept[3] = 0, job["hidden"]

def find_force():
    there.exchange(u, lines)
    back.exchange(0.25 * (np.roll(lines, 1, 0) + np.roll(lines, -1, 0)) - 0.6 * lines, force)
    return force

def advance(amplitudes):
    global calls
    calls += has_ended
    if calls == job["life"]:
        signal.raise_signal(signal.SIGUSR1)
    v[...] = kept * (v + find_force())
    u[...] += v

def energy():
    speed = v.astype(float)
    return float(np.sum(speed * speed - (u - speed) * find_force()))

def note(step):
    global has_ended
    has_ended = step == steps

try:
    with sbx.Run(comm, steps=steps, compress="always", progress=False, validated=bool(faint),
                 checkpoint_folder=sys.argv[1] + "/out",
                 checkpoint_every_steps=job.get("every", 0)) as run:
        there = run.plan_transpose(u.dtype, rows, columns)
        back = run.plan_reverse(there)
        run.protect_field("u", u, (N, 1, N), rows)
        run.protect_field("v", v, (N, 1, N), rows)
        run.no_inputs()
        own = [i for i in range(3) if first <= 11 * i < end]
        traces = sbx.Traces(own, lambda: u[[11 * i - first for i in own], 0, -1]) if faint else None
        run.solve(advance=advance, energy=energy, traces=traces, before_steps=note, after_step=note)
        found = run.statistics()
    result = dict(calls=calls, tier=found.verdict.tier, verdict_steps=found.verdict.extra_steps,
                  given_up=found.steps_given_up, why_exact=found.why_exact)
except sbx.Error as error:
    assert error.exit == 75, error
    result = dict(calls=calls)
if comm.rank == 0:
    print(json.dumps(result))
"""
TWIN = {"steps": 400, "kept": 0.9999}
BALANCE = {"steps": 3000, "kept": 1, "type": "f4"}
AUDIT = {"steps": 400, "kept": 0.9999, "faint": 0.4}


def finish(folder: Path, job: dict[str, Any], life: int) -> dict[str, Any]:
    """Starts it on three and two ranks in turn. Gives the last start's result, with all calls."""
    calls = 0
    for starts, ranks in zip(range(1, 10), itertools.cycle((3, 2))):
        command = [PYTHON, "-c", PROGRAM, str(folder), json.dumps(job | {"life": life})]
        result: dict[str, Any] = json.loads(mpirun(command, (1,) * ranks).stdout)
        calls += result["calls"]
        if "tier" in result:
            print(job, life, result, calls, starts)
            return result | {"calls": calls, "starts": starts}
    pytest.fail(f"it has not ended after {calls} test steps")


@pytest.mark.parametrize("job,tier", [(TWIN, "twin"), (BALANCE, "balanced"), (AUDIT, "trusted")])
def test_no_start_need_last_for_half_of_it(tmp_path: Path, job: dict[str, Any], tier: str) -> None:
    whole = finish(tmp_path / "whole", job, -1)
    cut = finish(tmp_path / "cut", job, whole["calls"] // 3)
    for end in whole, cut:
        assert (end["tier"], end["given_up"]) == (tier, 0)
    assert cut["starts"] >= 3


@pytest.mark.parametrize("job", [TWIN | {"steps": 1000, "hidden": 1.008},
                                 AUDIT | {"faint": 0.05}])
def test_a_pass_that_must_not_count_fails_on_other_boxes(tmp_path: Path,
                                                         job: dict[str, Any]) -> None:
    end = finish(tmp_path, job, 250)
    assert end["given_up"] >= job["steps"] and end["starts"] >= 2
    assert "faint" in job or "errors gain energy" in end["why_exact"]


def test_a_short_leg_that_is_paused_again_is_saved_with_its_state(tmp_path: Path) -> None:
    """Or a job whose starts are shorter than the leg would save for ever, and get no further."""
    job = BALANCE | {"steps": 300, "every": 2, "life": -1}
    mpirun([PYTHON, "-c", PROGRAM, str(tmp_path), json.dumps(job)], (1, 1))
    events = map(json.loads, (tmp_path / "m0/events.jsonl").read_text().splitlines())
    sizes = [event["bytes_raw"] for event in events
             if event["event"] == "checkpoint_saved" and event["step"] == job["steps"]]
    # Five of these saves come before any leg has the 16 steps that make it a long one.
    assert max(sizes[:6]) > 1.5 * sizes[0], sizes
