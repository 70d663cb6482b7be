"""A sample of the scenarios with the other Laplacians. --laplacian runs them all."""
from tests.faults.harness.trial import Trial
from tests.faults.scenarios import batch, crashes, network, pauses  # noqa: F401
from tests.faults.scenarios.registry import SCENARIOS, scenario

SAMPLE = ["kill_one/nodes/0", "kill_all/mpirun/always", "kill_all/run/lossless",
          "kill_all_in_save/manifest_rename", "kill_one_exchanging", "other_shapes",
          "long_pause/piece_rename", "cut_off/3/both", "stop_signal/run/sigterm"]


@scenario(laplacian=["fft", "edges"],
          name=[name for name in SCENARIOS if name.startswith(tuple(SAMPLE))])
def by(trial: Trial, laplacian: str, name: str) -> None:
    trial.enlarge(laplacian)
    SCENARIOS[name](trial)
