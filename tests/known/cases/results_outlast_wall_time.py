"""A run with 1,500 snapshots is a few steps from its end, and goes on in allocations of a fixed
length. wall_time_limit_s is set to that length, and a job that is half a second over it is
killed, as a scheduler would. The length is three times what a start needs to restore and check
the run.

Each allocation must end by the limit, with 75 or 0, and some allocation must write
summary.json. Today the last start writes every earlier snapshot again, also those that are in
place. It heeds neither the limit nor SIGTERM meanwhile, and the next start begins again with
the first. So the run never ends. With `control` there are 15 snapshots.
"""
from nodes import *
from launch import WAVE

(work / "run.toml").write_text(
    f"""grid = [48, 32, 40]\nspacing_m = [20.0, 20.0, 20.0]\ndt_s = 0.0013\nmodel = {{ kind = "basin" }}\ncompress = "off"
sources = [{{ position_m = [480.0, 320.0, 240.0], peak_hz = 10.0, delay_s = 0.15, amplitude = 1e9 }}]\nreceivers_m = [[600.0, 320.0, 240.0]]
snapshot_every_steps = {100 if "control" in sys.argv else 1}\n"""
)


def start(*keys):
    return subprocess.Popen(
        [
            SBX,
            "run",
            "--machines",
            "2",
            "--ranks",
            "2",
            "--store",
            "store",
            "--",
            WAVE,
            "run.toml",
            "--out",
            "out",
            *(word for key in keys for word in ("--set", key)),
        ],
        cwd=work,
        stdout=open(work / "log", "a"),
        stderr=subprocess.STDOUT,
    )


assert start("steps=1500").wait() == 0
began = time.monotonic()
job = start("steps=1505")
while not (work / "out/UNFINISHED.txt").exists() and job.poll() is None:
    time.sleep(0.005)
ready_s = time.monotonic() - began
job.kill()
job.wait()
time.sleep(1)
limit_s, ends = max(3 * ready_s, 3), []
while len(ends) < 6 and 0 not in ends:
    job = start("steps=1510", f"wall_time_limit_s={limit_s}")
    try:
        ends.append(job.wait(limit_s + 0.5))
    except subprocess.TimeoutExpired:
        job.kill()
        job.wait()
        ends.append("killed")
        time.sleep(1)
verdict(
    set(ends) <= {0, 75} and 0 in ends,
    f"a start is ready in {ready_s:.1f} s; allocations of {limit_s:.1f} s end with {ends}; summary.json is "
    + ("there" if (work / "out/summary.json").exists() else "missing"),
)
