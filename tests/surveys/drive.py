"""Drives jobs of many runs through seeded faults, and judges what they return.

    python3 -m tests.surveys.drive --build build --seeds $(seq 0 107) --at-once 6

A seed fixes the job, its launcher, its faults and what the user changes. Failed trials are kept.
"""

import argparse
import collections
import contextlib
import functools
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from .judge import shares_of_limits
from .problem import Job

JOBS = ("survey", "scratch", "migration", "product", "inversion", "split")
LAUNCHERS = ("mpirun", "supervise", "run")
MOST_COMMANDS, PATIENCE_S = 10, 100
ENVIRONMENT = {"OMPI_ALLOW_RUN_AS_ROOT": "1", "OMPI_ALLOW_RUN_AS_ROOT_CONFIRM": "1",
               "OMPI_MCA_mpi_yield_when_idle": "1", "OMPI_MCA_odls_base_sigkill_timeout": "0",
               "OPENBLAS_NUM_THREADS": "1", "SBX_STOP_PATIENCE_S": "30"}


class Failure(Exception):
    """The kind of failure, and its details."""


class Trial:
    def __init__(self, seed: int, build: Path, name: str | None) -> None:
        self.build, self.random = build, random.Random(seed)
        self.name, self.launcher = name or JOBS[seed % 6], LAUNCHERS[seed // 6 % 3]
        self.folder = Path(tempfile.mkdtemp(prefix=f"surveys-{seed}-"))
        for part in "out", "faults":
            (self.folder / part).mkdir()
        pick = self.random.choice
        self.ranks = 4 if self.name == "split" else pick((2, 2, 3))
        self.job = Job(tolerance=pick((1e-3, 4e-3)), faint=pick((0, self.random.randrange(16))),
                       every_steps=pick((3, 10, 25)), copies=2 if self.launcher == "run" else 1)
        self.codes: list[int] = []
        self.worst = 0.0
        self.word = ""  # For `SBX_UPSTREAM`, once a refusal has asked for it.
        self.log = self.folder / "log"

    def add_faults(self, count: int) -> None:
        pick, draw = self.random.choice, self.random.randrange
        for number in range(count):
            point = pick((f"apply {draw(1, 500)}", f"apply {draw(1, 1500)}",
                          f"between {draw(1, 7)}"))
            sent = pick((signal.SIGKILL, signal.SIGKILL, signal.SIGUSR1))
            (self.folder / "faults" / str(number)).write_text(
                f"{point} {draw(4)} {int(sent)} {pick((0, draw(1, 30)))}\n")

    def command(self, job: Job) -> list[str]:
        sbx, ranks = str(self.build / "bin/sbx"), str(self.ranks)
        mpirun = ["mpirun", "--oversubscribe", "--bind-to", "none", "-n", ranks]
        machines = "2" if self.name == "split" else ranks
        launcher = {"mpirun": mpirun, "supervise": [sbx, "supervise", "--", *mpirun],
                    "run": [sbx, "run", "--machines", machines, "--ranks", ranks,
                            "--store", str(self.folder / "stores"), "--"]}[self.launcher]
        program = ([str(self.build / "test-bin/scratch_survey")] if self.name == "scratch"
                   else [sys.executable, "-m", "tests.surveys.jobs", self.name])
        return [*launcher, *program, str(self.folder / "out"), *map(str, job)]

    def give(self, job: Job) -> tuple[int, str]:
        """Gives the command once. Returns its exit code and what it printed."""
        command, faults = self.command(job), self.folder / "faults"
        with self.log.open("a+") as log:
            print("$", *command, [f.read_text() for f in sorted(faults.iterdir())], file=log,
                  flush=True)
            start = log.tell()
            process = subprocess.Popen(
                command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True,
                env={**os.environ, **ENVIRONMENT, "SURVEY_FAULTS": str(faults),
                     "SBX_UPSTREAM": self.word,
                     "PYTHONPATH": str(self.build / "python")})
            try:
                self.codes.append(self.wait(process, start))
            except subprocess.TimeoutExpired:
                os.killpg(process.pid, signal.SIGKILL)
                process.wait()
                raise Failure("hang", "") from None
            log.seek(start)
            return self.codes[-1], log.read()

    def wait(self, process: "subprocess.Popen[bytes]", start: int) -> int:
        """A team that has finished may wait for one that has stopped. A further signal ends it."""
        for _ in range(PATIENCE_S):
            with contextlib.suppress(subprocess.TimeoutExpired):
                return process.wait(1)
            if self.launcher == "mpirun" and b"stop still waits" in self.log.read_bytes()[start:]:
                process.send_signal(signal.SIGUSR1)
        return process.wait(0)

    def complete(self, wall_limits: int = 0, may_refuse: bool = False) -> bool:
        """Gives the command until the job ends, and judges it. False if it was rightly refused."""
        for given in range(MOST_COMMANDS):
            wall_s = round(self.random.uniform(0.5, 2.5), 2) if given < wall_limits else 0.0
            code, output = self.give(self.job._replace(wall_s=wall_s))
            said = [line for line in output.splitlines() if line.startswith("sbx")][-2:]
            if code == 0:
                self.judge()
                return True
            if code == 64 and may_refuse:
                return False
            if code == 64 and self.then == "tighter" and not self.word and "SBX_UPSTREAM" in output:
                self.word = "redo"
                continue
            if code in (64, 65, 66):
                raise Failure("refused", said)
            # Plain mpirun restarts nothing. The launchers must get over every kill by themselves.
            if code != 75 and not (self.launcher == "mpirun" and ("FAULT" in output or code == 70)):
                raise Failure("failed", said)
            if self.launcher == "mpirun" and self.name != "split" and self.random.random() < 0.3:
                self.ranks = self.random.choice((2, 3, 4))
        raise Failure("endless", said)

    def judge(self) -> None:
        try:
            shares = shares_of_limits(self.name, self.job, self.folder / "out")
        except FileNotFoundError as error:
            raise Failure("lost", error.filename) from None
        if over := {what: round(share, 2) for what, share in shares.items() if not share <= 1}:
            raise Failure("wrong", over)
        self.worst = max(self.worst, *shares.values())

    def play(self) -> None:
        self.add_faults(self.random.randrange(1, 4))
        self.then = self.random.choice(("again", "again", "tighter", "model", "wavelet"))
        self.complete(wall_limits=self.random.choice((0, 0, 2)))
        before = self.job
        self.job = {"again": before, "tighter": before._replace(tolerance=before.tolerance / 4),
                    "model": before._replace(contrast=0.21),
                    "wavelet": before._replace(frequency=0.0303)}[self.then]
        self.add_faults(self.random.randrange(2))
        if not self.complete(may_refuse=self.then in ("model", "wavelet")):
            self.job = before  # A refusal must have left the old job whole.
            self.complete()


def run_trial(seed: int, build: Path, name: str | None) -> collections.Counter[str]:
    trial, outcome, details = Trial(seed, build, name), "right", ""
    try:
        trial.play()
    except Failure as failure:
        outcome, details = failure.args[0], f"{failure.args[1]} in {trial.folder}"
    log = trial.log.read_text()
    print(f"{seed} {trial.name} {trial.launcher} then={trial.then} faint={trial.job.faint} "
          f"codes={trial.codes} worst={trial.worst:.2f}: {outcome} {details}", flush=True)
    if outcome == "right":
        shutil.rmtree(trial.folder)
    return collections.Counter({outcome: 1, "commands": len(trial.codes),
                                "faults": log.count("FAULT"),
                                "second passes": log.count("starts over")})


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build", type=Path, required=True, help="with scratch_survey built")
    parser.add_argument("--seeds", type=int, nargs="+", default=(0, 7, 14, 9, 4, 17),
                        help="default: each job once, and each launcher twice")
    parser.add_argument("--job", choices=JOBS, help="default: by the seed")
    parser.add_argument("--at-once", type=int, default=1)
    options = parser.parse_args()
    run = functools.partial(run_trial, build=options.build.resolve(), name=options.job)
    with ProcessPoolExecutor(options.at_once) as pool:
        counts = sum(pool.map(run, options.seeds), collections.Counter[str]())
    print(dict(counts))
    return int(counts["right"] != len(options.seeds))


if __name__ == "__main__":
    sys.exit(main())
