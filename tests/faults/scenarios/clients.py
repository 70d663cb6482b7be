"""A sample of the scenarios with the other Laplacians, hard inputs, a series and other programs."""
from tests.faults.harness.clients import (Acoustic, Client, Elastic, Fftw, FftwInPlace, Fortran,
                                          Held, OwnLoop)
from tests.faults.harness.problem import HARD, Problem
from tests.faults.harness.trial import Trial
from tests.faults.scenarios import batch, checks, crashes, network, pauses  # noqa: F401
from tests.faults.scenarios.registry import SCENARIOS, scenario

ANY_CLIENT = ["kill_one/nodes/0", "kill_all/mpirun/always", "kill_all/run/lossless",
              "kill_all_in_save/manifest_rename", "cut_off/3/both"]


def sample(*more: str) -> list[str]:
    return [name for name in SCENARIOS if name.startswith((*ANY_CLIENT, *more))]


@scenario(laplacian=["fft", "edges"],
          name=sample("kill_one_exchanging", "other_shapes", "long_pause/piece_rename",
                      "stop_signal/run/sigterm", "in_the_checks/restart/kill_one"))
def by(trial: Trial, laplacian: str, name: str) -> None:
    trial.enlarge(laplacian)
    SCENARIOS[name](trial)


@scenario(case=HARD, name=sample("other_shapes", "in_the_checks/restart/kill_one"))
def hard(trial: Trial, case: str, name: str) -> None:
    trial.problem = Problem.hard(trial.site.root / "problem", case, trial.problem.laplacian)
    trial.compress = "always"
    SCENARIOS[name](trial)


@scenario(name=sample("other_shapes", "long_pause/piece_rename", "thirty_restarts/always"))
def in_float64(trial: Trial, name: str) -> None:
    trial.problem = Problem.solve(trial.site.root / "problem", trial.rng.randrange(1000),
                                  trial.problem.laplacian, precision="float64")
    SCENARIOS[name](trial)


@scenario(name=sample("kill_one_in_save/piece", "kill_all_in_restore/repair", "other_shapes",
                      "long_pause/piece_rename", "stop_signal/run/sigterm", "thirty_restarts",
                      "lose_first_after_the_end/wiped"))
def series(trial: Trial, name: str) -> None:
    trial.problem = Problem.series(trial.site.root / "problem", trial.rng.randrange(1000),
                                   trial.problem.laplacian)
    SCENARIOS[name](trial)


@scenario(name=["kill_all/run/lossless", "long_pause/piece_rename", "terminate/every_process",
                "thirty_restarts/lossless"])
def run_of_own_loop(trial: Trial, name: str) -> None:
    """It is exact, and sbx takes no test steps to compare it with its store."""
    trial.use(client := OwnLoop(trial.site.root / "problem"))
    client.fingerprint = "strings"
    trial.compress = "lossless"
    SCENARIOS[name](trial)


@scenario(client=[Acoustic, Elastic, Held, Fftw, FftwInPlace, Fortran],
          name=sample("long_pause/piece_rename", "terminate/every_process",
                      "thirty_restarts/always", "in_the_checks/restart/kill_one",
                      "in_the_checks/restart/stop"))
def run_of(trial: Trial, client: type[Client], name: str) -> None:
    trial.use(client(trial.site.root / "problem"))
    SCENARIOS[name](trial)
    # Its exchanges before a restore, and those of its second Run, are all recorded as start 0.
    for file in trial.site.root.glob("history/incarnation0-*") if client is Elastic else []:
        file.unlink()
