"""The run file of a running sbx-wave job is edited for the next job, and a rank is then killed.
The job must still take the steps that it was given. With `control` the file stays.
"""
from starts import *

(work / "run.toml").write_text(RUN_FILE.replace("steps = 200", "steps = 3000\nbudget_steps = 3000"))
(work / "rank.sh").write_text(f'echo $$ > {work}/pid\nexec "$@"\n')
job = Job(
    2,
    2,
    0,
    "bash",
    work / "rank.sh",
    WAVE,
    work / "run.toml",
    "--out",
    work / "out",
    "--set",
    "compress=lossless",
)
job.saved(100)
if not control:
    (work / "run.toml").write_text(
        RUN_FILE.replace("steps = 200", "steps = 2000\nbudget_steps = 3000")
    )
os.kill(int((work / "pid").read_text()), 9)
code = job.end(limit_s=60)
steps = json.loads((work / "out/summary.json").read_text())["steps"] if code == 0 else None
verdict(steps == 3000, f"exit {code} after {steps} steps, for 3000")
