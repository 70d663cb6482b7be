"""Times one workload, whole or over a late window, and checks the accuracy of every timed run."""
import collections
import functools
import json
import math
import shutil
import statistics
from collections.abc import Sequence
from dataclasses import asdict, dataclass, replace
from pathlib import Path

import numpy as np

from bench import accuracy
from bench.rig import BUILD
from bench.solver import RAW, RIVALS, SBX, Network, Outcome, Side, solve
from bench.workloads import BUDGET_STEPS, Workload

TOLERANCE = 1e-3
PARTS = 6  # A whole run saves after each part. A sample of a window is one part or more.
SAMPLE_S = 3.0  # Without history all steps are alike, so raw's sample lasts about this long.
SLOW_STEP_S = 0.15  # From here on, the caps can be set within about one of raw's steps.


@dataclass(frozen=True)
class Timing:
    """One timed run."""

    workload: str
    network: str
    side: str
    steps: int
    step_s: float      # the mean; of a whole run, with its start and its end
    checks_s: float    # on the solver, in this start
    times_s: list[float]     # of each step
    saving: tuple[int, int]  # the range of those in which the first checkpoint was under way
    levels: dict[str, int]   # how many rounds `auto` ran at each
    step_bytes: float  # between machines
    link_s: float      # the least time that the links allow for those bytes
    busy_s: float      # the solver and the codec, on the busiest rank; 0 unless `auto` measured it
    ratio: float
    bits: float        # for each value that goes between machines
    memory_bytes: int  # the ranks' peaks, less those of idle ranks
    errors: accuracy.Errors
    limit: float       # on the state error of this many steps
    estimate: float    # the run's own, counted from step 0
    violations: list[str]


@dataclass(frozen=True)
class Form:
    """A rival in one layout, at sbx's error and with no cap."""

    layout: str
    scale: float  # of its bound
    step_s: float
    step_bytes: float


def _rival(codec: str, layout: str, scale: float) -> Side:
    return Side(codec, {"layout": layout}, (codec, str(scale)))


def _since(start: Outcome | None, outcome: Outcome, key: str) -> int:
    return int(outcome.summary[key] - (start.summary[key] if start else 0))


def _saving(outcome: Outcome, first: int, times_s: list[float]) -> tuple[int, int]:
    """From the step that codes the pieces, until the save has had the time that it reports."""
    saved = next(event for event in outcome.events
                 if event["event"] == "checkpoint_saved" and event["step"] > first)
    coded = saved["step"] - first
    return coded - 1, coded + 1 + int(np.searchsorted(np.cumsum(times_s[coded:]), saved["seconds"]))


class Trial:
    """Untimed runs are made once, with no cap, or are found in a folder that was used before.

    `build` makes them, since the noise that a warm-up leaves has the shape of its codec's.
    """

    def __init__(self, workload: Workload, folder: Path, seed: int, whole: bool,
                 build: Path = BUILD) -> None:
        self._workload, self._folder, self._whole, self._build = workload, folder, whole, build
        self._first, last = (0, workload.steps) if whole else workload.window
        self._steps = last - self._first
        self._part = self._steps // PARTS
        self._copies = {"checkpoint_copies": min(2, workload.machines)}
        self._run_file = workload.write(folder, seed)
        self._medium = accuracy.Medium.of(self._run_file)
        self._start = None if whole else self._kept("warm-up") or self._warm_up()
        name = "whole-reference" if whole else "reference"
        # Under compress = "off" the warm-up's lossy steps would be taken again.
        exact = RAW if whole else SBX.setting(time_budget_s=0, snapshot_every_steps=self._part)
        self._reference = self._kept(name) or self._solve(name, replace(exact, build=build),
                                                          Network(), self._steps)
        for store in self._reference.folder.glob("store*"):
            shutil.rmtree(store)  # They hold each snapshot twice more.
        self._usual_ratios: dict[str, float] = {}

    def time(self, side: Side, network: Network) -> Timing:
        steady = side.name in (RAW.name, *RIVALS)
        if side.name in RIVALS:
            side = self._best_form(side.name, network)
        elif network.poor_ratio and not steady:
            side = replace(side, usual_ratio=self._usual_ratio(side, network.rate_mb_s))
        if not steady:
            return self._measure(side, network, self._steps)
        resumes = self._start_of(side)[0] is not None
        slow = resumes and self._raw_s(network) / self._steps > SLOW_STEP_S
        return self._measure(replace(side, checks_uncapped=slow), network, self._sample(network))

    def prepare(self, sides: Sequence[Side]) -> None:
        """Makes the untimed runs that the rivals among `sides` need."""
        for side in sides:
            if side.name in RIVALS:
                self._forms(side.name)

    def _usual_ratio(self, side: Side, rate_mb_s: float) -> float:
        if side.name not in self._usual_ratios:
            timing = self._measure(side, Network(rate_mb_s), self._steps)
            self._usual_ratios[side.name] = timing.ratio
        return self._usual_ratios[side.name]

    def _measure(self, side: Side, network: Network, steps: int) -> Timing:
        outcome = self._solve("timed", side, network, steps)
        start, first = self._start_of(side)
        summary = outcome.summary
        if self._whole:
            step_s = (outcome.wall_s - summary["snapshot_s"]) / steps
        else:
            # The median spares a sample the cost of its first steps.
            step_s = summary["steps_s"] / steps if steps == self._steps else summary["step_s_p50"]
        sent, raw = (_since(start, outcome, key) for key in ("bytes_sent", "bytes_raw"))
        ratio = raw / sent if sent else 1
        errors = accuracy.Errors(0, 0, 0, 0, 0, snapshots=0)
        if first == self._first:
            errors = accuracy.compare(outcome.out, self._reference.out, self._medium,
                                      first + steps if steps < self._steps else None)
        # A rival is held to sbx's error instead, and keeps no promise on traces.
        violations = [] if side.rival else errors.violations(TOLERANCE, steps / BUDGET_STEPS)
        if _since(start, outcome, "restarts") > (1 if start else 0):
            violations.append("the ranks were restarted")
        times_s, rounds = summary["step_s"][first:], outcome.rounds
        return Timing(
            self._workload.name, str(network), side.name, steps, step_s,
            checks_s=summary.get("checks_s", 0), times_s=times_s,
            saving=_saving(outcome, first, times_s),
            levels=dict(collections.Counter(seen["level"] for seen in rounds)),
            busy_s=statistics.median([seen["solver_s"] + seen["work_s"] for seen in rounds
                                      if "solver_s" in seen] or [0]),
            step_bytes=sent / steps, link_s=self._link_s(sent / steps, network), ratio=ratio,
            bits=8 * np.dtype(self._workload.precision).itemsize / ratio,
            memory_bytes=summary["stepping_rss_bytes"] - self._idle_bytes, errors=errors,
            limit=TOLERANCE * math.sqrt(steps / BUDGET_STEPS), estimate=summary["error_estimate"],
            violations=violations)

    def _start_of(self, side: Side) -> tuple[Outcome | None, int]:
        """Raw cannot resume lossy steps. Its time is the same in any state, so it starts anew."""
        return (None, 0) if side.name == RAW.name else (self._start, self._first)

    def _solve(self, name: str, side: Side, network: Network, steps: int) -> Outcome:
        """A window has one save, in its middle. The last step's snapshot is off the clock."""
        start, first = self._start_of(side)
        last = first + steps
        save_every = self._part if self._whole else first + steps // 2
        side = side.setting(steps=last, checkpoint_every_steps=save_every, **self._copies,
                            snapshot_every_steps=side.keys.get("snapshot_every_steps", last))
        if self._workload.aged and not self._whole:
            # The same noise in each step, from a budget of which the warm-up took next to nothing.
            side = side.setting(tolerance=4 * TOLERANCE, budget_steps=16 * BUDGET_STEPS)
        return solve(self._workload, self._run_file, self._folder / name, side, network, start)

    def _warm_up(self) -> Outcome:
        """Compressed, since the noise of earlier steps costs bits, and then saved exactly."""
        side = SBX.setting(compress="always", steps=self._first, checkpoint_tolerance=0,
                           budget_steps=self._first if self._workload.aged else BUDGET_STEPS,
                           **self._copies)
        return solve(self._workload, self._run_file, self._folder / "warm-up",
                     replace(side, build=self._build))

    def _kept(self, name: str) -> Outcome | None:
        outcome = Outcome(self._folder / name)
        return outcome if (outcome.out / "summary.json").exists() else None

    @functools.cached_property
    def _idle_bytes(self) -> int:
        """The peak of the same ranks on a grid of next to nothing."""
        tiny = replace(self._workload, name="idle", grid=(32, 32, 4), sponge=False, steps=5,
                       shots=self._workload.shots[:4])
        raw = replace(RAW, build=self._build).setting(**self._copies)
        outcome = self._kept("idle") or solve(tiny, tiny.write(self._folder), self._folder / "idle",
                                              raw)
        return int(outcome.summary["stepping_rss_bytes"])

    def _link_s(self, sent_bytes: float, network: Network) -> float:
        rate = network.rate_mb_s * 1e6 * self._workload.ranks
        return sent_bytes / rate if rate else 0

    def _raw_s(self, network: Network) -> float:
        return self._link_s(_since(self._start, self._reference, "bytes_raw"), network)

    def _sample(self, network: Network) -> int:
        raw_s = self._raw_s(network)
        if self._whole or raw_s <= SAMPLE_S:
            return self._steps
        return self._part * max(1, round(PARTS * SAMPLE_S / raw_s))

    def _best_form(self, codec: str, network: Network) -> Side:
        """The rival in the layout that its untimed runs favour on this network."""
        best = min(self._forms(codec),
                   key=lambda form: max(form.step_s, self._link_s(form.step_bytes, network)))
        return _rival(codec, best.layout, best.scale)

    def _forms(self, codec: str) -> list[Form]:
        kept = self._folder / f"{'whole-' * self._whole}{codec}.json"
        if not kept.exists():
            # An FFT's pencils stand for a run with more ranks than planes.
            layouts = ["pencils"] if self._workload.laplacian == "fft" else ["slabs", "pencils"]
            forms = [self._match(codec, layout) for layout in layouts]
            kept.write_text(json.dumps([asdict(form) for form in forms]))
        return [Form(**form) for form in json.loads(kept.read_text())]

    def _match(self, codec: str, layout: str) -> Form:
        """Scales the rival's bound until its error is sbx's, to 10%."""
        scale = 1.0
        for _ in range(4):
            probe = self._probe(_rival(codec, layout, scale))
            miss = self._sbx_error / probe.errors.state
            if abs(miss - 1) < 0.1:
                return Form(layout, scale, probe.step_s, probe.step_bytes)
            scale *= miss
        raise RuntimeError(f"{codec} in {layout} finds no bound for an error of {self._sbx_error}")

    @functools.cached_property
    def _sbx_error(self) -> float:
        return self._probe(SBX.setting(compress="always")).errors.state

    def _probe(self, side: Side) -> Timing:
        return self._measure(side, Network(), self._steps if self._whole else self._part)
