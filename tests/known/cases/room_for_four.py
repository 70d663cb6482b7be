"""The manual says that a store needs room for three checkpoints. Here each has room for four and 1
MB, and the run starts from a state that is not zero. sbx puts a raw copy of that state in the
store for the whole run, the saves find no room, and the job ends with 70, at each start. Right:
the run ends with 0, and its saves succeed. `control` starts from rest, and gets the same state
from a source in the first step.
"""
import os, sys

if "MOUNTS" not in os.environ:
    os.execvpe(
        "unshare", ["unshare", "-m", sys.executable, *sys.argv], os.environ | {"MOUNTS": "1"}
    )
from nodes import *

program = (
    client(
        """
N = 128; x, y, z = np.ogrid[32 * comm.rank:32 * comm.rank + 32, :N, :N]; random = np.random.default_rng(1)
start = sum(np.sin(2 * np.pi / N * (k[0] * x + k[1] * y + k[2] * z) + k[3]) for k in random.integers(-30, 30, (12, 4)))
p, q, from_rest = start.copy(), start[..., ::-1].copy(), sys.argv[2] == "control"
if from_rest: p[...] = q[...] = 0
def advance(amplitudes):   # An oscillator at each node.
    p[...], q[...] = 0.8 * p + 0.6 * q + amplitudes[0] * start, 0.8 * q - 0.6 * p + amplitudes[0] * start[..., ::-1]
with sbx.exit_on_error(), sbx.Run(comm, steps=60, checkpoint_folder=out, checkpoint_every_steps=10, checkpoint_fingerprint="ring", validated=True, progress=False) as run:
    for name, values in ("p", p), ("q", q): run.protect_field(name, values, (N,) * 3, ((32 * comm.rank, 0, 0), p.shape), norm="energy", weights=np.ones(1))
    run.solve(sources=lambda n: [float(from_rest and n == 0)], advance=advance, energy=lambda: float(np.sum(p * p + q * q)), after_step=lambda n: time.sleep(0.03))
"""
    )
    + ("control" if "control" in sys.argv else "plain",)
)


def events(name):
    return [
        e
        for e in map(json.loads, (work / "s0/events.jsonl").read_text().splitlines())
        if e["event"] == name
    ]


assert Job(4, 4, 0, *program).end() == 0  # On large disks, to learn a checkpoint's size.
one = max(e["bytes"] for e in events("checkpoint_saved")) * 2 // 4
room = 4 * one + 2**20
subprocess.run(["rm", "-r", work / "out", *work.glob("s?")], check=True)
for i in range(4):
    (work / f"s{i}").mkdir()
    subprocess.run(
        ["mount", "-t", "tmpfs", "-o", f"size={room}", "none", work / f"s{i}"], check=True
    )
    atexit.register(subprocess.run, ["umount", "-l", work / f"s{i}"])
code = Job(4, 4, 0, *program, flags=["--max-failures", 2]).end(limit_s=90)
failed = sum("FAILED" in line for line in log())
print(*[line for line in log() if "FAILED" in line][:1])
verdict(
    code == 0 and failed == 0,
    f"a checkpoint takes {one / 1e6:.1f} MB of a store of {room / 1e6:.1f} MB; {failed} saves failed, and the job exits with {code}",
)
