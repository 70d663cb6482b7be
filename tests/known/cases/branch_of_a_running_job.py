"""A job saves every 50 steps. While it runs, the same problem is started with other `steps` in a
new folder, which should go on in a branch, or say why not. It starts from step 0, with "no
checkpoint has been saved". `control` pauses the first job meanwhile.
"""
import os, signal, subprocess, sys, tempfile, time
from launch import WAVE, Path

with tempfile.TemporaryDirectory() as work:
    os.chdir(work)
    Path("r.toml").write_text(
        """grid = [32, 24, 24]
spacing_m = [20.0, 20.0, 20.0]
dt_s = 0.0013
steps = 100
checkpoint_every_steps = 50
compress = "lossless"
model = { kind = "basin" }
sources = [{ position_m = [100.0, 120.0, 120.0], peak_hz = 10.0, delay_s = 0.05, amplitude = 1e9 }]
receivers_m = [[200.0, 120.0, 120.0]]
"""
    )

    def cmd(out, steps, x=""):
        return (
            "mpirun -q --allow-run-as-root --oversubscribe --bind-to none --mca btl self,vader --mca mpi_yield_when_idle 1 "
            + " : ".join(
                f"-n 1 env SBX_MACHINE=m{i} SBX_STORE={work}/s{i} {WAVE} r.toml --out {out} --set steps={steps} {x}"
                for i in range(2)
            )
        ).split()

    first = subprocess.Popen(
        cmd("out", 100000, "--set wall_time_limit_s=20"),
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    time.sleep(4)
    ranks = [
        int(pid)
        for f in Path(f"/proc/{first.pid}/task").glob("*/children")
        for pid in f.read_text().split()
    ]

    def send(number):
        for pid in ranks:
            try:
                os.kill(pid, number)
            except ProcessLookupError:
                pass

    if "control" in sys.argv:
        send(signal.SIGSTOP)
    try:
        done = subprocess.run(
            cmd("new", 90000, "--set wall_time_limit_s=3"),
            text=True,
            timeout=60,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
        )
    finally:
        send(signal.SIGCONT)
        send(signal.SIGTERM)
        first.wait()
print(*[line[:200] for line in done.stdout.splitlines() if line.startswith("sbx")], sep="\n")
sys.exit(
    not (
        done.returncode == 75
        and ("resuming from" in done.stdout or "another folder's store" in done.stdout)
    )
)
