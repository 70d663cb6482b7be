"""A rank is killed, and `sbx supervise` runs mpirun again. The batch system's SIGUSR1 comes just
then, before the new ranks exist. The job must stop with 75. The signal is passed on once,
mpirun drops it, and the job runs on, to be killed at its hard limit. With `control`, the signal
comes when the new ranks are stepping.
"""
from nodes import *
from launch import WAVE

control = "control" in sys.argv
(work / "r.toml").write_text(
    """grid = [24, 24, 24]
spacing_m = [20.0, 20.0, 20.0]
dt_s = 0.0013
steps = 200
model = { kind = "basin" }
sources = [{ position_m = [240.0, 240.0, 240.0], peak_hz = 10.0, delay_s = 0.15, amplitude = 1e9 }]
receivers_m = [[300.0, 240.0, 240.0]]
checkpoint_every_steps = 100
compress = "lossless"
"""
)
sh = lambda line, limit_s=100: subprocess.run(
    line.split(), cwd=work, capture_output=True, text=True, timeout=limit_s
)
import signal

mpirun = "mpirun -q --allow-run-as-root --oversubscribe --bind-to none --mca mpi_yield_when_idle 1"
children = lambda pid: [
    int(child)
    for file in Path(f"/proc/{pid}/task").glob("*/children")
    for child in file.read_text().split()
]


def missed(delay_s):
    rank = (
        lambda m: f"-n 1 env SBX_MACHINE={m} {WAVE} r.toml --out out{delay_s} --set steps=10000000"
    )
    job = subprocess.Popen(
        f"{SBX} supervise -- {mpirun} {rank('a')} : {rank('b')}".split(),
        cwd=work,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )
    await_line = lambda text: next(line for line in job.stdout if text in line)
    await_line(" left")
    os.kill(
        next(rank for launcher in children(job.pid) for rank in children(launcher)), signal.SIGKILL
    )
    await_line("running it again")
    await_line(" left") if control else time.sleep(delay_s)
    job.send_signal(signal.SIGUSR1)
    try:
        job.communicate(timeout=12)
        return job.returncode != 75
    except subprocess.TimeoutExpired:
        job.send_signal(signal.SIGINT)
        job.communicate()
        return True


count = sum(map(missed, (0.07, 0.12, 0.18)))
verdict(count == 0, f"{count} of 3 stops were missed: the job was still running 12 s later")
