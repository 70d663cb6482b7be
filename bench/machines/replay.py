"""Replays the stage logs of separate machines under other designs. See journal/the-tail.md.

    python3 -m bench.machines.replay pack UNPACKED JOB-START TIMES.npz --mesh 16 8
    python3 -m bench.machines.replay play TIMES.npz --steps 230 500 --readings 27 101 197

The logs do not say where a machine's block lies, so the mesh is filled in the order of the ranks.
"""
import argparse
from dataclasses import replace
from pathlib import Path
from typing import Any

import numpy as np

from bench.accuracy import Array
from bench.machines import remedies
from bench.machines.flow import Design, Times, play
from bench.machines.phases import HELD
from bench.machines.remedies import Deal
from bench.table import as_markdown

HOME = ("other", "solver", "z_forward", "z_back", "update")
FLOW = ("cosines", "encode", "decode", "project", "couple", "own_share", "transport")
HUB_OVER_COUPLING = 3
READING_STEPS = 16
SETTLING_STEPS = 20
PARTS = ("home", "owner", "hub")

DESIGNS = {
    "As it is": Design(),
    "The sum starts before the sending": Design(sum_after=0.2),
    "No sum": Design(sum_after=None),
    "Hops take no time": Design(hop_ms=0),
    "One round": Design(rounds=1),
    "Four rounds": Design(rounds=4),
    "Half of the finish in the waits": Design(early=0.5),
    "No sum, four rounds and that": Design(rounds=4, sum_after=None, early=0.5),
}
DEALS = {
    "Every 20 steps": Deal(20, 50, 1, 1.3),
    "Every 8, by stalls": Deal(8, 16, 3, 1.6),
    "Every step": Deal(1, 4, 2, 1.6),
}


def pack(unpacked: Path, start: str, mesh: tuple[int, int], to: Path) -> None:
    """A log that ends early is repeated."""
    def rank(file: Path) -> int:
        return int(file.stem.split("-")[1])

    files = sorted((sorted(home.glob("stages-*.csv"), key=rank)
                    for home in unpacked.glob(f"*/stages/{start}")), key=lambda own: rank(own[0]))
    machines = [[np.genfromtxt(file.read_text().split("\n")[:-1], delimiter=",", names=True)
                 for file in own] for own in files]
    steps = int(np.median([min(map(len, ranks)) for ranks in machines]))

    def ms(log: Any, stages: tuple[str, ...]) -> Array:
        return 1e3 * np.resize(np.sum([log[stage] for stage in stages], axis=0), steps)

    workers = [max(ranks, key=lambda log: float(ms(log, ("cosines",)).sum())) for ranks in machines]
    # Ranks that share a core count each other's turns.
    home = np.array([np.max([ms(log, HOME) for log in ranks], axis=0) for ranks in machines])
    flow, coupling, ends, waits = (np.array([ms(log, stages) for log in workers])
                                   for stages in (FLOW, ("couple",), ("time_s",), ("sum_wait",)))
    hub = np.minimum(HUB_OVER_COUPLING * coupling, 0.6 * flow)
    parts = {name: part.T.reshape(steps, *mesh)
             for name, part in zip(PARTS, (home, flow - hub, hub))}
    parts |= {"step": np.diff(np.median(ends, axis=0), prepend=0),
              "sum_wait": np.median(waits, axis=0)}
    np.savez_compressed(to, **{name: part.clip(0, 65535).round().astype(np.uint16)
                               for name, part in parts.items()})


def costs_in(file: Path, readings: list[int]) -> Array:
    """Over the median machine's, in the steps before each of these."""
    own = np.sum([np.load(file)[part] for part in PARTS], axis=0)
    means = [own[end - READING_STEPS:end].mean(axis=0) for end in readings]
    return np.asarray(np.mean([mean / np.median(mean) for mean in means], axis=0))


def flow_table(times: Times, step_ms: float, sum_wait_ms: float) -> str:
    own = times.home + times.owner + times.hub
    return as_markdown([
        ["The flow, ms", "Step", "Wait for the sum"],
        ["A middle machine's own time", f"{np.median(own.mean(axis=0)):.0f}", ""],
        ["The real run", f"{step_ms:.0f}", f"{sum_wait_ms:.0f}"],
        *([name, *(f"{part[1:].mean():.0f}" for part in play(times, design))]
          for name, design in DESIGNS.items())])


def seats_table(times: Times, costs: Array | None, spares: int) -> str:
    even = remedies.with_even_hubs(times)
    seats = {"As they were": even}
    if costs is not None:
        swapped, left = remedies.with_spares(even, costs, spares)
        seats |= {"Fitted": remedies.fitted(even, costs), f"{spares} spares": swapped,
                  "Both": remedies.fitted(swapped, left)}

    def row(one: Times) -> list[str]:
        dealt = [remedies.dealt(one, deal) for deal in DEALS.values()]
        return [f"{play(each)[0][SETTLING_STEPS:].mean():.0f}"
                for each in (one, *dealt, replace(one, hub=np.full_like(one.hub, 1.1)))]

    return as_markdown([["Seats and deals, ms a step", "Even", *DEALS, "Hubs cost nothing"],
                        *([name, *row(one)] for name, one in seats.items())])


def main() -> None:
    parser = argparse.ArgumentParser("python3 -m bench.machines.replay", description=__doc__,
                                     formatter_class=argparse.RawDescriptionHelpFormatter)
    commands = parser.add_subparsers(dest="command", required=True)
    packing, playing = commands.add_parser("pack"), commands.add_parser("play")
    packing.add_argument("unpacked", type=Path)
    packing.add_argument("start")
    packing.add_argument("times", type=Path)
    packing.add_argument("--mesh", type=int, nargs=2, required=True)
    playing.add_argument("times", type=Path)
    playing.add_argument("--steps", type=int, nargs=2, required=True, metavar=("FIRST", "END"))
    playing.add_argument("--readings", type=int, nargs="+", metavar="STEP",
                         help="to choose seats by; the run must have had even boxes")
    playing.add_argument("--read-in", type=Path, help="an earlier run on the same machines")
    playing.add_argument("--spares", type=int, default=3)
    given = parser.parse_args()
    if given.command == "pack":
        return pack(given.unpacked, given.start, given.mesh, given.times)

    run = {name: part[slice(*given.steps)].astype(float)
           for name, part in np.load(given.times).items()}
    plain = run["step"] < HELD * np.median(run["step"])
    times = Times(*(run[part][plain] for part in PARTS))
    costs = costs_in(given.read_in or given.times, given.readings) if given.readings else None
    print(flow_table(times, run["step"][plain].mean(), run["sum_wait"][plain].mean()),
          seats_table(times, costs, given.spares), sep="\n\n")


if __name__ == "__main__":
    main()
