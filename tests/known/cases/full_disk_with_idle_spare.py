"""A job has two machines and a spare. The disk of one of the two fills up, and stays full. The
manual says that the job goes on, with the copies elsewhere, and that a machine at which two
failures point is drained. The spare is well, so the job must finish. With `control` the disk
keeps its room.
"""
import os, sys

if "MOUNTS" not in os.environ:
    os.execvpe(
        "unshare",
        ["unshare", "-m", "--propagation", "private", sys.executable, *sys.argv],
        os.environ | {"MOUNTS": "1"},
    )
from nodes import *

(work / "s1").mkdir()
subprocess.run(
    "truncate -s 16M image && mkfs.ext4 -q -m0 image && mount -o loop image s1",
    shell=True,
    cwd=work,
    check=True,
)
atexit.register(subprocess.run, ["umount", "-l", work / "s1"])
job = Job(
    3,
    2,
    1,
    *client(
        """
u = np.zeros((1, 8, 8))
with sbx.exit_on_error(), sbx.Run(comm, steps=600, checkpoint_folder=out, checkpoint_fingerprint="count", checkpoint_every_steps=50, progress=False) as run:
    run.protect_field("u", u, (comm.size, 8, 8), ((comm.rank, 0, 0), u.shape))
    run.solve(sources=lambda n: [1.0], advance=lambda a: np.add(u, a[0], out=u), energy=lambda: float(np.sum(u * u)), after_step=lambda n: time.sleep(0.01))
assert (u == 600).all()
"""
    ),
)
job.saved(100)

filler = os.open(work / "s1/filler", os.O_WRONLY | os.O_CREAT)


def fill():  # As another program's log does, it takes whatever room there is.
    for size in (1 << 20, 1024) * (sys.argv[1:] != ["control"]):
        try:
            while True:
                os.posix_fallocate(filler, os.fstat(filler).st_size, size)
        except OSError:
            pass


job.until(fill, limit_s=80)
code = job.end()
os.close(filler)
print(*[line[:170] for line in log() if "starting incarnation" in line][::3], sep="\n")
verdict(
    code == 0,
    f"exit {code}; the spare {'got' if (work / 's2/events.jsonl').exists() else 'never got'} ranks",
)
