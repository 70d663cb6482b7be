"""Reads the files that ranks write under SBX_STAGES, and sets their stages against the floors."""
import csv
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from bench.accuracy import Array
from bench.roofline.floors import BEST_FLOW, Peaks, Shape
from bench.table import as_markdown

MOST_OVER_MEDIAN = 10  # A longer step has a look or a save in it.
WAITS = ("wait", "sum_wait")
NOT_IN_BEST_FLOW = ("encode", "decode", "transport", "other", *WAITS)


@dataclass(frozen=True)
class Records:
    """The same steps of every rank. Arrays are by rank and step."""

    machines: Array  # of each rank
    bytes_sent: Array
    seconds: dict[str, Array]

    @staticmethod
    def read(folders: list[Path], steps: int) -> "Records":
        """The `steps` before the last one, which has the run's output in it."""
        files = [file for folder in folders for file in sorted(folder.rglob("stages-*.csv"))]
        ranks = [list(csv.DictReader(file.read_text().splitlines()))[-steps - 1:-1]
                 for file in files]
        if not ranks or not all(ranks):
            raise ValueError("found no steps in stages-*.csv; run with SBX_STAGES=FOLDER")
        if len({tuple(row["step"] for row in rows) for rows in ranks}) > 1:
            raise ValueError("the ranks' files end at different steps; give one finished run")

        def column(name: str) -> Array:
            return np.array([[float(row[name]) for row in rows] for rows in ranks])

        names = list(ranks[0][0])
        seconds = {name: column(name) for name in names[names.index("bytes_sent") + 1:]}
        # A solver that does not hand its update to sbx makes it in its own step.
        seconds["update"] += seconds.pop("solver")
        return Records(np.array([rows[0]["machine"] for rows in ranks]), column("bytes_sent"),
                       seconds)

    def plain_steps(self) -> "Records":
        """Without the steps that have a look or a save."""
        step_s = self.without().sum(axis=0)
        plain = step_s <= MOST_OVER_MEDIAN * np.median(step_s)
        return Records(self.machines, self.bytes_sent[:, plain],
                       {stage: of_ranks[:, plain] for stage, of_ranks in self.seconds.items()})

    def by_machine(self, of_ranks: Array) -> Array:
        """The mean of each machine's ranks."""
        return np.array([of_ranks[self.machines == name].mean() for name in set(self.machines)])

    def without(self, *stages: str) -> Array:
        return np.asarray(sum(s for stage, s in self.seconds.items() if stage not in stages))


def stage_table(records: Records, shape: Shape, peaks: Peaks) -> str:
    step_s = records.without().mean()

    def row(name: str, seconds: Array, floor_ns: float = 0) -> list[str]:
        ns = 1e9 * seconds.mean() / shape.cells
        return [name, f"{1e3 * seconds.mean():.1f}", f"{1e3 * seconds.mean(axis=1).max():.1f}",
                f"{seconds.mean() / step_s:.0%}", f"{ns:.2f}",
                *((f"{floor_ns:.2f}", f"{ns / floor_ns:.1f}") if floor_ns else ("", ""))]

    floors = {stage: peaks.floor_ns(count) for stage, count in shape.counts().items()}
    order = sorted(records.seconds, key=lambda stage: stage == "other")
    return as_markdown([
        ["Stage", "ms", "Slowest rank", "Share", "ns a cell", "Floor", "Over its floor"],
        *(row(stage, records.seconds[stage], floors.get(stage, 0))
          for stage in order if records.seconds[stage].any()),
        row("**Work without the codec, against the best flow**", records.without(*NOT_IN_BEST_FLOW),
            peaks.floor_ns(BEST_FLOW) * shape.value_bytes / 4)])


def limit_table(records: Records, rate_mb_s: float) -> str:
    """A step cannot be shorter than its bytes need on the link, nor than its work on the cores."""
    work = records.without(*WAITS)
    steps_s = records.without().mean(axis=0)
    link_s = records.by_machine(records.bytes_sent).max() / (1e6 * rate_mb_s) if rate_mb_s else 0
    machine_s = records.by_machine(work).max()
    times_s = {"Step": steps_s.mean(), "Busiest link": link_s, "Mean work": work.mean(),
               "Slowest rank's": work.mean(axis=1).max(), "Slowest machine's": machine_s,
               "Mean wait": steps_s.mean() - work.mean()}
    ratios = {"Step over the larger of link and machine": steps_s.mean() / max(link_s, machine_s),
              "p99 over median": np.quantile(steps_s, 0.99) / np.median(steps_s)}
    return as_markdown([[*(f"{name}, ms" for name in times_s), *ratios],
                        [*(f"{1e3 * s:.1f}" for s in times_s.values()),
                         *(f"{ratio:.2f}" for ratio in ratios.values())]])
