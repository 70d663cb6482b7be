"""The disk of one of four machines hangs at step 200, and stays so: its file system is frozen. The
run goes on without that disk and reaches its end. The three nodes with sound disks must then
exit with 0, if need be after a restart without that machine. Today they wait for ever, and say
nothing: the rank there cannot be reaped while its disk thread is blocked, and nobody is taken
to be stuck. With `control` the disk is thawed after the last step.
"""
import os, sys

if "MOUNTS" not in os.environ:
    os.execvpe(
        "unshare", ["unshare", "-m", sys.executable, *sys.argv], os.environ | {"MOUNTS": "1"}
    )
from nodes import *

sh = lambda text: subprocess.run(text, shell=True, check=True)
disk = work / "s2"
sh(
    f"mkdir {disk}; truncate -s 64M {work}/image; mkfs.ext4 -q {work}/image; mount -o loop {work}/image {disk}"
)
os.environ["SBX_DISK_PATIENCE_S"] = "3"
program = client(
    """
u = np.zeros((1, 8, 8))
with sbx.exit_on_error(), sbx.Run(comm, steps=800, compress="lossless", checkpoint_folder=out, checkpoint_every_steps=50, checkpoint_fingerprint="count", progress=False) as run:
    run.protect_field("u", u, (comm.size, 8, 8), ((comm.rank, 0, 0), u.shape))
    run.solve(lambda n: np.add(u, 1, out=u), lambda: float(np.sum(u * u)), after_step=lambda n: time.sleep(0.01))
assert (u == 800).all(); comm.barrier(); out.with_name("done").touch()
"""
)
job = Job(5, 4, 1, *program, flags=["--timeout", 1, "--stall-timeout", 5])
job.saved(200)
sick = job.nodes.pop(2)
try:
    sh(f"fsfreeze -f {disk}")
    job.until((work / "done").exists, limit_s=60)
    done = time.monotonic()
    if "control" in sys.argv:
        sh(f"fsfreeze -u {disk}")
    job.until(lambda: time.monotonic() > done + 60)
    code = job.end() if job.ended() else None
    print(*log()[-2:], sep="\n")
finally:
    subprocess.run(["fsfreeze", "-u", disk], stderr=subprocess.DEVNULL)
    sick.kill()
    sick.wait()
    job.kill(*job.nodes)
    time.sleep(1)
    sh(f"umount -l {disk}")
verdict(
    code == 0,
    "no node had exited 60 s after the program's last line" if code is None else f"exit {code}",
)
