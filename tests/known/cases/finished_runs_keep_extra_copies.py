"""A shot with frames finishes on three machines. Two copies of everything leave a third of each
disk free, but its optional third copies fill that. A short second shot is then run on the same
stores, and must end with 0. With `new`, the first is instead extended by 30 steps in a new
folder. `control` extends it by as many in its own folder.
"""
import os, sys

if "MOUNTS" not in os.environ:
    os.execvpe(
        "unshare",
        ["unshare", "-m", "--propagation", "private", sys.executable, *sys.argv],
        os.environ | {"MOUNTS": "1"},
    )
import shutil, subprocess, tempfile
from launch import SBX, WAVE, Path

with tempfile.TemporaryDirectory() as work:
    Path(work, "r.toml").write_text(
        """grid = [40, 24, 24]
spacing_m = [20.0, 20.0, 20.0]
dt_s = 0.0013
steps = 300
model = { kind = "basin" }
sources = [{ position_m = [240.0, 240.0, 240.0], peak_hz = 10.0, delay_s = 0.05, amplitude = 1e9 }]
receivers_m = [[300.0, 240.0, 240.0]]
compress = "lossless"
checkpoint_every_steps = 30
snapshot_every_steps = 2
snapshot_bound = 0
"""
    )
    disks = [Path(work, f"st/machine{i}") for i in range(3)]
    for disk in disks:
        disk.mkdir(parents=True)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=12000k", "none", disk], check=True)

    def go(rest):
        done = subprocess.run(
            f"{SBX} run --machines 3 --ranks 3 --store st -- {WAVE} r.toml --out {rest}".split(),
            cwd=work,
            text=True,
            timeout=100,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
        )
        print(
            *[line[:160] for line in done.stdout.splitlines() if line.startswith("sbx")][-2:],
            sep="\n",
        )
        print(
            f"  {rest} -> {done.returncode}; MB used and free:",
            [
                (round(u.used / 1e6, 1), round(u.free / 1e6, 1))
                for u in map(shutil.disk_usage, disks)
            ],
        )
        return done.returncode

    try:
        assert go("out") == 0
        code = go(
            "out --set steps=330"
            if "control" in sys.argv
            else "new --set steps=330"
            if "new" in sys.argv
            else "shot2 --set steps=30 --set dt_s=0.001"
        )
    finally:
        subprocess.run(["umount", "-l", *disks])
sys.exit(code != 0)
