"""A job on two machines stores three series, as for vx, vy and vz. One disk is full from step 170
to step 240, so one save fails, that of step 200. "The third failed save in a row halts the run
with 70", so this one must only be reported, and the job must finish with every frame. With
`control` there are two series, and the same fault.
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
program = client(
    """
os.environ.update(SBX_MACHINE=f"m{comm.rank}", SBX_STORE=str(out.with_name(f"s{comm.rank}")))
u, filler = np.zeros((1, 8, 8)), out.with_name("s1") / "filler"; where = (comm.size, 8, 8), ((comm.rank, 0, 0), u.shape)
def after_step(n):
    for each in series: each.append(n, u)
    time.sleep(0.02)
    if comm.rank == 1 and 170 <= n < 240:   # Another program takes all the room for a while.
        with open(filler, "ab") as file:
            for size in 1 << 20, 1024:
                try:
                    while True: os.posix_fallocate(file.fileno(), os.fstat(file.fileno()).st_size, size)
                except OSError: pass
    if comm.rank == 1 and n == 240: filler.unlink()
with sbx.exit_on_error(), sbx.Run(comm, steps=400, checkpoint_folder=out, checkpoint_fingerprint="count", checkpoint_every_steps=100, progress=False) as run:
    run.protect_field("u", u, *where); series = [sbx.Series(run, name, u.dtype, *where) for name in sys.argv[2:]]
    run.solve(sources=lambda n: [1.0], advance=lambda a: np.add(u, a[0], out=u), energy=lambda: float(np.sum(u * u)), after_step=after_step)
    assert all((each.read(n) == n).all() for each in series for n in range(1, 401))
"""
)
names = ["vx", "vy"] + ["vz"] * (sys.argv[1:] != ["control"])
done = subprocess.run(
    [
        *"mpirun -q --allow-run-as-root --oversubscribe --bind-to none --mca mpi_yield_when_idle 1 -n 2".split(),
        *program,
        *names,
    ],
    timeout=100,
    capture_output=True,
    text=True,
)
print(
    *dict.fromkeys(line[:110] for line in done.stderr.splitlines() if line.startswith("sbx:")),
    sep="\n",
)
verdict(
    done.returncode == 0,
    f"{len(names)} series, and a disk that was full for one save: exit {done.returncode}",
)
