"""The program under `sbx run` is a two-line shell script that sets a variable and then calls
sbx-wave. SIGTERM must save the step and stop. The signal goes to the script alone, which dies
of it, so the ranks are killed and nothing is saved. With `control`, the script says `exec`.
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

(work / "wave.sh").write_text(
    f'#!/bin/bash\nexport OMP_NUM_THREADS=1\n{"exec" if control else ""} {WAVE} "$@"\n'
)
(work / "wave.sh").chmod(0o755)
job = subprocess.Popen(
    f"{SBX} run --machines 2 --ranks 2 --store s -- {work}/wave.sh r.toml --out out --set steps=10000000 --set archive={work}/archive "
    "--set checkpoint_every_steps=0 --set checkpoint_every_s=600".split(),
    cwd=work,
    stdout=subprocess.PIPE,
    stderr=subprocess.STDOUT,
    text=True,
)
taken = next(int(line.split()[1].split("/")[0]) for line in job.stdout if line.startswith("step "))
job.terminate()
print(job.communicate(timeout=60)[0], end="")
listed = sh(f"{SBX} ls s --json")
saved = max(
    [checkpoint["step"] for checkpoint in json.loads(listed.stdout)["checkpoints"]], default=0
)
verdict(
    job.returncode == 75 and saved >= taken,
    f"the job exits with {job.returncode}; at least {taken} steps were taken, and {saved} are saved",
)
