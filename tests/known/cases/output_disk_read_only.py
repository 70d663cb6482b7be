"""Four machines and a spare run sbx-wave, each with its own disk for --out. After the first saves,
the first machine's output disk turns read-only, as a file system does after an I/O error. The
stores and the other four machines are healthy.

A failing disk may cost time, but the job must end with 0 and the results on another machine.
Today the next snapshot fails, the launcher restarts on the same machine, and that start calls
the disk "bad input": 64, which is never retried. The same command gives 64 again. With
`control` the disk stays healthy.
"""
from nodes import *
import ctypes
from launch import WAVE

assert ctypes.CDLL(None).unshare(0x20000) == 0  # Mounts of its own.


def mount(*words):
    return subprocess.run(["mount", *map(str, words)], capture_output=True).returncode


assert mount("--make-rprivate", "/") == 0
for i in range(5):
    (work / f"s{i}-disk").mkdir()
assert mount("-t", "tmpfs", "none", work / "s0-disk") == 0
atexit.register(subprocess.run, ["umount", "-l", work / "s0-disk"])
(work / "run.toml").write_text(
    """grid = [48, 32, 40]\nspacing_m = [20.0, 20.0, 20.0]\ndt_s = 0.0013\nsteps = 4000\nmodel = { kind = "basin" }
sources = [{ position_m = [480.0, 320.0, 240.0], peak_hz = 10.0, delay_s = 0.15, amplitude = 1e9 }]\nreceivers_m = [[600.0, 320.0, 240.0]]
checkpoint_every_steps = 200\nsnapshot_every_steps = 1000\n"""
)
job = Job(
    5,
    4,
    1,
    "sh",
    "-c",
    'cd "$SBX_STORE-disk" && exec "$@"',
    "-",
    WAVE,
    work / "run.toml",
    "--out",
    "out",
)
job.saved(200)
while "control" not in sys.argv and mount("-o", "remount,ro", work / "s0-disk"):
    time.sleep(0.01)
code = job.end(100)
print(*[line for line in log() if "sbx-wave:" in line], sep="\n")
results = [i for i in job.all if (work / f"s{i}-disk/out/summary.json").exists()]
verdict(code == 0 and results, f"the job exits with {code}; machines with results: {results}")
