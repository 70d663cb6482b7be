"""A finished migration, whose backward step read the frames and which then erased them, is given again with a new output folder, as with `--out run-$JOB_ID`.

Both runs have fingerprints. It must end well, by resuming both or by taking both again. With `control` nothing is erased.
"""
from nodes import *

program = client(
    """
N, where = 100, ((comm.size, 8, 8), ((comm.rank, 0, 0), (1, 8, 8)))
options = lambda name: dict(steps=N, compress="lossless", checkpoint_folder=out / sys.argv[3] / name, checkpoint_fingerprint=name, progress=False)
with sbx.exit_on_error(), sbx.Run(comm, **options("forward")) as forward:
    u = np.zeros((1, 8, 8)); forward.protect_field("u", u, *where); frames = sbx.Series(forward, "frames", u.dtype, *where)
    forward.solve(advance=lambda a: np.add(u, a[0], out=u), sources=lambda n: [1.], energy=lambda: float(np.sum(u * u)), after_step=lambda n: frames.append(n, u))
    with sbx.Run(comm, **options("backward")) as backward:
        v = np.zeros((1, 8, 8)); backward.protect_field("v", v, *where)
        backward.solve(step=lambda n: np.add(v, frames.read(N - n), out=v), energy=lambda: float(np.sum(v * v)))
    assert (v == N * (N + 1) / 2).all()
    if sys.argv[2] == "erase": frames.erase(0, N)
"""
)
codes = [
    Job(3, 3, 0, *program, "keep" if "control" in sys.argv else "erase", folder).end()
    for folder in ("job1", "job1", "job2")
]
print(*dict.fromkeys(line for line in log() if "erased" in line), sep="\n")
verdict(not any(codes), f"exit codes in the folders job1, job1 and job2: {codes}")
