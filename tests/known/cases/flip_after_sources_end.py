"""A lossy closed box is given as `step(n)`. Its source ends at step 100, and it saves at 105 and 140. One value is damaged in
step 125. That must be caught, as it is in step 103 (`control`). The job ends with 0, some 40 tolerances off.
"""
import glob, os, shutil, subprocess, sys, tempfile
import numpy as np
GRID = (48, 16, 16)
if "rank" in sys.argv:
    from mpi4py import MPI
    import sbx
    comm, level, struck = MPI.COMM_WORLD, *sys.argv[2:]
    box = sbx.Box((24 * comm.rank, 0, 0), (24, 16, 16))
    u, v, force = (np.zeros(box.extent, "f4") for _ in range(3))

    done = [-1]

    def step(n):
        laplacian.apply(u, force)
        v[...] += 0.05 * force
        v[3, 3, 3] += (1 - 2 * (q := ((n - 45) / 12) ** 2)) * np.exp(-q) * (n < 100)
        u[...] += v
        if level == "always" and comm.rank == 1 and n == done[-1] == int(struck) and not os.path.exists("flipped"):
            open("flipped", "w").close()
            u[9, 9, 9] += 0.2

    def energy():
        laplacian.apply(u - v, force)
        return np.sum(v.astype(float) ** 2 / 0.05 - u.astype(float) * force)
    with sbx.exit_on_error(), sbx.Run(comm, steps=400, compress=level, checkpoint_folder=level, checkpoint_every_steps=35) as run:
        laplacian = run.plan_fft(np.float32, GRID, [1.0] * 3, box).plan_laplacian()
        run.protect_field("u", u, GRID, box), run.protect_field("v", v, GRID, box)
        run.no_inputs(), run.solve(step=step, energy=energy, after_step=done.append)
        if comm.rank == 0:
            print((s() if callable(s := run.statistics) else s).lossy_uses, "lossy uses", end="")
    np.save(f"{level}{comm.rank}.npy", [u, v])
    sys.exit()
scratch = tempfile.TemporaryDirectory()
prefix, home, wrong = os.environ["SBX_PREFIX"], scratch.name + "/flip", 0
os.environ["PYTHONPATH"] = glob.glob(prefix + "/lib/python3*/*-packages")[0]
k2 = sum(k * k for k in np.ix_(*[2 * np.pi * np.fft.fftfreq(n) for n in GRID]))
norm = lambda u, v: np.sum(v * v / 0.05 + u * np.fft.ifftn(k2 * np.fft.fftn(u - v)).real) ** 0.5
state = lambda level: np.concatenate([np.load(f"{home}/{level}{r}.npy") for r in (0, 1)], 1).astype(float)
for struck in ["103" if "control" in sys.argv else "125"]:
    shutil.rmtree(home, ignore_errors=True), os.makedirs(home)
    for level in "lossless", "always":
        done = subprocess.run([prefix + "/bin/sbx", *f"run --machines 2 --ranks 2 --store stores-{level} --".split(), sys.executable, os.path.abspath(__file__), "rank", level, struck], cwd=home, stdout=subprocess.PIPE, stderr=open(home + "/log", "a"), text=True)
    error = done.returncode == 0 and norm(*state("always") - state("lossless")) / norm(*state("lossless"))
    wrong |= bool(done.returncode or error > 1e-3)
    print(f"{struck}: code {done.returncode}, {done.stdout}, error {error:.2g}", "WRONG" * bool(error > 1e-3), flush=True)
sys.exit(wrong)
