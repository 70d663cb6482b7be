"""The disk of one of four machines hangs at step 100, and stays hung: its file system is frozen,
so writes block in the kernel, as on a dead device. sbx puts the copies elsewhere and takes all
the steps. The job must then end, with 0 on the three sound machines. With `control` the disk is
well.
"""
import os, sys

if "MOUNTS" not in os.environ:
    os.execvpe(
        "unshare",
        ["unshare", "-m", "--propagation", "private", sys.executable, *sys.argv],
        os.environ | {"MOUNTS": "1"},
    )
from nodes import *

disk = work / "s2"
disk.mkdir()
subprocess.run(
    "truncate -s 32M image && mkfs.ext4 -q image && mount -o loop image s2",
    shell=True,
    cwd=work,
    check=True,
)
atexit.register(subprocess.run, ["umount", "-l", disk])
os.environ["SBX_DISK_PATIENCE_S"] = "3"
job = Job(
    4,
    4,
    0,
    *client(
        """
u = np.zeros((1, 8, 8))
with sbx.exit_on_error(), sbx.Run(comm, steps=600, checkpoint_folder=out, checkpoint_fingerprint="count", checkpoint_every_steps=50, progress=False) as run:
    run.protect_field("u", u, (comm.size, 8, 8), ((comm.rank, 0, 0), u.shape))
    run.solve(sources=lambda n: [1.0], advance=lambda a: np.add(u, a[0], out=u), energy=lambda: float(np.sum(u * u)), after_step=lambda n: time.sleep(0.01))
assert (u == 600).all()
"""
    ),
    flags=["--timeout", 2, "--stall-timeout", 5],
)
job.saved(100)
sound = lambda: [job.nodes[i].poll() for i in (0, 1, 3)]
try:
    if sys.argv[1:] != ["control"]:
        subprocess.run(["fsfreeze", "--freeze", disk], check=True)
    job.saved(600)
    saved_at = time.monotonic()
    job.until(lambda: None not in sound() or time.monotonic() > saved_at + 60)
    codes, waited, words = sound(), time.monotonic() - saved_at, log()
finally:
    subprocess.run(["fsfreeze", "--unfreeze", disk], stderr=subprocess.DEVNULL)
print(*[line[:200] for line in words[-3:]], sep="\n")
verdict(
    codes == [0, 0, 0],
    f"{waited:.0f} s after the last step was saved, the sound nodes' exit codes are {codes}",
)
