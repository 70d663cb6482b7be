"""Boxes that sbx has fitted to one slow machine must not raise a step's traffic much.

docs/fft.md says that the boxes of `decompose` lie in straight rows and columns, so that a machine's ranks
act as one block. This runs sbx-wave by "fft" on 8 machines of 4 ranks, once on even boxes and once
with one machine slowed while the machines are timed. The busiest rank's bytes in a late step are read
from SBX_AUTO_LOG. On fitted boxes they may be at most 1.6 times those on even ones.
The trigger is a grid of 209 x 206, whose blocks differ in thickness. With `control` it is 208 x 208.
"""
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

PREFIX = Path(os.environ["SBX_PREFIX"])
GRID = [208, 208, 50] if "control" in sys.argv else [209, 206, 50]
LATE_STEP = 200
RUN = f"""grid = {GRID}
spacing_m = [20.0, 20.0, 20.0]
dt_s = 0.0013
steps = 8000
model = {{ kind = "basin" }}
sources = [{{ position_m = [1500.0, 1640.0, 500.0], peak_hz = 20.0, delay_s = 0.06, amplitude = 1e9 }}]
"""


def late_round(work: Path, is_slowed: bool) -> dict:
    work.mkdir()
    (work / "run.toml").write_text(RUN)
    settings = ["laplacian=fft", *["layout=even"] * (not is_slowed)]
    command = [PREFIX / "bin/sbx", *"run --machines 8 --ranks 32 --rate 10 --store stores --".split(),
               "sh", "-c", 'touch "pid.$SBX_MACHINE.$$"; exec "$@"', "sh", PREFIX / "bin/sbx-wave", "run.toml",
               "--out", "out", *(word for setting in settings for word in ("--set", setting))]
    log, rounds = work / "log", work / "rounds"
    job = subprocess.Popen(command, cwd=work, stdout=log.open("w"), stderr=subprocess.STDOUT,
                           env=os.environ | {"OMP_NUM_THREADS": "1", "SBX_AUTO_LOG": str(rounds)})
    try:
        while is_slowed and job.poll() is None and "the machines take" not in log.read_text():
            slow = [int(file.suffix[1:]) for file in work.glob("pid.machine4.*")]
            for sent, seconds in ((signal.SIGSTOP, 0.095), (signal.SIGCONT, 0.005)):
                for pid in slow:
                    os.kill(pid, sent)
                time.sleep(seconds)
        while job.poll() is None:
            lines = rounds.read_text().split("\n")[:-1] if rounds.exists() else []
            if lines and (last := json.loads(lines[-1]))["step"] >= LATE_STEP:
                print(*(line for line in log.read_text().splitlines() if "machines take" in line), last)
                return last
            time.sleep(0.2)
        sys.exit(f"the job ended with {job.returncode}: {log.read_text()[-300:]}")
    finally:
        job.kill()   # Ranks die with their node.
        job.wait()


with tempfile.TemporaryDirectory() as folder:
    even, fitted = late_round(Path(folder, "even"), False), late_round(Path(folder, "fitted"), True)
ratio = fitted["bytes_sent"] / even["bytes_sent"]
print(f"fitted over even boxes: {ratio:.1f} times the bytes ({fitted['bytes_sent'] / 1e3:.0f} kB against "
      f"{even['bytes_sent'] / 1e3:.0f}), {fitted['step_s'] / even['step_s']:.1f} times the step")
sys.exit(ratio > 1.6)
