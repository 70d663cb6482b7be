"""sbx-wave runs on three machines and a spare, with the store and --out on each machine's own
disk. The disk of rank 0's machine fills up. "A disk is full: the job goes on", and the results
may be written on rank 0's new machine. So the job must end with 0 and a summary. Today the
restart takes the full disk for bad input, and the job ends with 64, which is never retried.
With `control` the disk that fills is another machine's.
"""
import os, sys

if "MOUNTS" not in os.environ:
    os.execvpe(
        "unshare",
        ["unshare", "-m", "--propagation", "private", sys.executable, *sys.argv],
        os.environ | {"MOUNTS": "1"},
    )
from nodes import *
from launch import WAVE

disk = work / ("s1" if sys.argv[1:] == ["control"] else "s0")
disk.mkdir()
subprocess.run(
    f"truncate -s 32M image && mkfs.ext4 -q -m0 image && mount -o loop image {disk.name}",
    shell=True,
    cwd=work,
    check=True,
)
atexit.register(subprocess.run, ["umount", "-l", disk])
(work / "run.toml").write_text(
    """grid = [48, 24, 20]\nspacing_m = [20.0, 20.0, 20.0]\ndt_s = 0.0012\nsteps = 6000\nmodel = { kind = "basin" }
sources = [{ position_m = [300.0, 240.0, 160.0], peak_hz = 10.0, delay_s = 0.12, amplitude = 1e9 }]\nreceivers_m = [[500.0, 240.0, 160.0]]
checkpoint_every_steps = 200\n"""
)
job = Job(4, 3, 1, "sh", "-c", f'exec {WAVE} {work}/run.toml --out "$SBX_STORE/out"')
job.saved(200)

filler = os.open(disk / "filler", os.O_WRONLY | os.O_CREAT)


def fill():  # As another program's log does, it takes whatever room there is.
    for size in 1 << 20, 1024:
        try:
            while True:
                os.posix_fallocate(filler, os.fstat(filler).st_size, size)
        except OSError:
            pass


job.until(fill, limit_s=90)
code = job.end()
os.close(filler)
print(*sorted({line[:200] for line in log() if line.startswith("sbx-wave")}), sep="\n")
summaries = len(list(work.glob("s?/out/summary.json")))
verdict(
    code == 0 and summaries,
    f"exit {code}, with {summaries} summaries; the spare {'got' if (work / 's3/events.jsonl').exists() else 'never got'} ranks",
)
