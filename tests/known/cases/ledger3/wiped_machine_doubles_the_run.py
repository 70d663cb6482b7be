"""`sbx export --folder` picks a folder's run (O5, O6), also after the loss of
one machine's disk (C9). Needs root.

Each of three machines has `--out` on its own disk. The run finishes, the first
disk is replaced, and the command is given with a lower tolerance.
The control keeps the disk.
"""
import os
import shutil
import subprocess
import sys

if "INSIDE" not in os.environ:
    os.execvpe("unshare", ["unshare", "-n", sys.executable, *sys.argv],
               os.environ | {"INSIDE": "1"})
else:
    from _wave import CONTROL, PREFIX, verdict, work

SBX, LOCAL = PREFIX / "bin/sbx", work / "local"
DISKS = {f"127.0.0.1:{7000 + i}": work / f"disk{i}" for i in range(3)}
MOUNT = 'mkdir -p "$1" "$2"; mount --bind "$1" "$2"; shift 2; exec "$@"'
subprocess.run("ip link set lo up".split(), check=True)
(work / "secret").touch(mode=0o600)
(work / "secret").write_text("this case's own secret")
(work / "run.toml").write_text("""
grid = [48, 8, 8]
spacing_m = [20.0, 20.0, 20.0]
dt_s = 0.0012
steps = 130
model = { kind = "basin" }
receivers_m = [[400.0, 40.0, 40.0]]
[[sources]]
position_m = [300.0, 40.0, 60.0]
peak_hz = 10.0
delay_s = 0.12
amplitude = 1e9
""")


def job(tolerance):
    nodes = [subprocess.Popen([
        "unshare", "-m", "sh", "-c", MOUNT, "sh", disk, LOCAL,
        "timeout", "-s", "KILL", "150", SBX, "node",
        "--members", ",".join(DISKS), "--self", member, "--ranks", "3",
        "--store", LOCAL / "store", "--secret-file", work / "secret", "--",
        PREFIX / "bin/sbx-wave", work / "run.toml", "--out", LOCAL / "out",
        "--set", f"tolerance={tolerance}"]) for member, disk in DISKS.items()]
    assert [node.wait() for node in nodes] == [0, 0, 0]


job(1e-3)
if not CONTROL:
    shutil.rmtree(work / "disk0")
job(1e-4)
code = subprocess.run([
    SBX, "export", *(disk / "store" for disk in DISKS.values()), "--folder",
    "out", "--item", "traces", "--out", work / "traces.npy"]).returncode
verdict(code == 0, f"both jobs exit with 0, and sbx export with {code}")
