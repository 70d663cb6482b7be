"""A user wants no periodic checkpoints, only one at the end of each allocation: checkpoint_every_s
= 0 and wall_time_limit_s = 3. The scheduler kills the job 2 s after that limit.

The job must save and exit with 75 by the limit, or refuse the two keys together. Today the
limit is dropped without a word: the job runs on until it is killed, and every step is lost.
With `control` the interval is an hour.
"""
from nodes import *
from launch import WAVE

(work / "run.toml").write_text(
    f"""grid = [48, 32, 40]\nspacing_m = [20.0, 20.0, 20.0]\ndt_s = 0.0013\nsteps = 500000\nmodel = {{ kind = "basin" }}
sources = [{{ position_m = [480.0, 320.0, 240.0], peak_hz = 10.0, delay_s = 0.15, amplitude = 1e9 }}]\nreceivers_m = [[600.0, 320.0, 240.0]]
compress = "off"\nwall_time_limit_s = 3\ncheckpoint_every_s = {3600 if "control" in sys.argv else 0}\n"""
)
began = time.monotonic()
job = Job(2, 2, 0, WAVE, work / "run.toml", "--out", work / "out")
job.until(lambda: time.monotonic() > began + 5)
code = job.end() if job.ended() else "killed"
saved = "checkpoint_saved" in (work / "s0/events.jsonl").read_text() if code != 64 else False
verdict(
    code == 75 and saved or code == 64 and any("wall_time_limit_s" in line for line in log()),
    f"{code}, with {'a' if saved else 'no'} checkpoint",
)
