"""A shot has finished, and is set aside by `mv out old`. Another problem is run in a new, empty `out`. By checkpoints.md that folder
gets "the same as a new one". With `control` it has another name."""
from nodes import *
from launch import WAVE
import signal

(work / "r.toml").write_text(
    """grid = [24, 16, 20]\nspacing_m = [20.0, 20.0, 20.0]\ndt_s = 0.0013\nsteps = 600\nmodel = { kind = "basin" }
sources = [{ position_m = [240.0, 160.0, 100.0], peak_hz = 10.0, delay_s = 0.15, amplitude = 1e9 }]\nreceivers_m = [[300.0, 160.0, 100.0]]
checkpoint_every_steps = 100\n"""
)


def job(machines, words, saves=0):
    ranks = (
        f"-n 1 env SBX_MACHINE={m} SBX_STORE={work}/local/{m} SBX_HOLDER_WAIT_S=1 {WAVE} r.toml {words}"
        for m in machines
    )
    events = work / "local/c/events.jsonl"

    def saved():
        return events.read_text().count("checkpoint_saved") if events.exists() else 0

    saves = saves and saves + saved()
    mpirun = subprocess.Popen(
        (
            "mpirun -q --allow-run-as-root --oversubscribe --bind-to none --mca mpi_yield_when_idle 1 "
            + " : ".join(ranks)
        ).split(),
        cwd=work,
    )
    while saves and saved() < saves and mpirun.poll() is None:
        time.sleep(0.01)
    if saves:
        mpirun.send_signal(signal.SIGUSR1)
    return mpirun.wait(50)


assert job("abc", "--out out") == 0
(work / "out").rename(work / "old")
code = job("abc", f"--out {'other' if 'control' in sys.argv else 'out'} --set dt_s=0.0012")
verdict(code == 0, f"the second problem exits with {code}")
