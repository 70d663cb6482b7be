"""The archive's disk hangs in the kernel during a run under plain mpirun. The run says so and
finishes. mpirun must then exit. With `control` the disk is not frozen.
"""
import os, sys

if "MOUNTS" not in os.environ:
    words = ["unshare", "-m", "--propagation", "private", sys.executable, *sys.argv]
    os.execvpe("unshare", words, os.environ | {"MOUNTS": "1"})
from starts import *

PROGRAM = """
with sbx.exit_on_error(), open_run(steps=400, checkpoint_every_steps=50, checkpoint_archive=Path("disk/archive").absolute()) as run:
    run.protect_field("u", u, *where); run.solve(**counter(u), after_step=lambda n: time.sleep(0.01))
"""
os.environ["SBX_DISK_PATIENCE_S"] = "2"
disk, events = work / "disk", work / "stores/0/events.jsonl"
disk.mkdir()
make = "truncate -s 16M image && mkfs.ext4 -q image && mount -o loop image disk"
subprocess.run(make, shell=True, cwd=work, check=True)
atexit.register(subprocess.run, ["umount", "-l", disk])
job = subprocess.Popen(list(map(str, command(PROGRAM))), cwd=work)
while job.poll() is None and not (events.exists() and "checkpoint_archived" in events.read_text()):
    time.sleep(0.02)
try:
    if not control:
        subprocess.run(["fsfreeze", "-f", disk], check=True)
    deadline = time.monotonic() + 25
    while job.poll() is None and time.monotonic() < deadline:
        time.sleep(0.1)
    code = job.poll()
finally:
    subprocess.run(["fsfreeze", "-u", disk])
job.wait()
verdict(code == 0, f"25 s after the freeze the exit code is {code}")
