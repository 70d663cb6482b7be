"""A run of 50,000 steps with 1,024 receivers, in allocations of 12 s. wall_time_limit_s is 12, and
a job that is half a second over it is killed, as a scheduler would. All the steps together take
a few seconds.

Each allocation must end by the limit, with 75 or 0, and some allocation must write
summary.json. Today rank 0 works out the Lanczos weights anew for every sample of every trace,
which takes 25 ms a trace. It heeds no limit meanwhile, and traces.npy waits for it. So no
allocation gives any result. With `control` the run has 32,767 steps, which SEG-Y holds as they
are.
"""
from nodes import *
from launch import WAVE

receivers = [[20 * i, 20 * j, 20 * k] for i in range(16) for j in range(8) for k in range(8)]
(work / "run.toml").write_text(
    f"""grid = [16, 8, 8]\nspacing_m = [20.0, 20.0, 20.0]\ndt_s = 0.0013\nsteps = {32767 if "control" in sys.argv else 50000}
model = {{ kind = "basin" }}\ncompress = "off"\ncheckpoint_copies = 1\nwall_time_limit_s = 12\nreceivers_m = {receivers}
sources = [{{ position_m = [80.0, 80.0, 40.0], peak_hz = 10.0, delay_s = 0.15, amplitude = 1e9 }}]\n"""
)
ends = []
while len(ends) < 4 and 0 not in ends:
    job = subprocess.Popen(
        [
            SBX,
            "run",
            "--machines",
            "1",
            "--ranks",
            "1",
            "--store",
            "store",
            "--",
            WAVE,
            "run.toml",
            "--out",
            "out",
        ],
        cwd=work,
        stdout=open(work / "log", "a"),
        stderr=subprocess.STDOUT,
    )
    try:
        ends.append(job.wait(12.5))
    except subprocess.TimeoutExpired:
        job.kill()
        job.wait()
        ends.append("killed")
        time.sleep(1)
print([line for line in log() if "checkpoint" in line][-1])
verdict(
    set(ends) <= {0, 75} and 0 in ends,
    f"the allocations end with {ends}; traces.npy is "
    + ("there" if (work / "out/traces.npy").exists() else "missing"),
)
