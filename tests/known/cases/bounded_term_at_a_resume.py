"""A file switches a bounded nonlinear term on before a resume. That must be refused, or give the new solver's answer."""
import glob, os, shutil, subprocess, sys, tempfile, time
import numpy as np
if "rank" in sys.argv:
    from mpi4py import MPI
    import sbx
    comm, grid, term = MPI.COMM_WORLD, (48, 8, 8), open("term").read()
    box = sbx.Box((48 // comm.size * comm.rank, 0, 0), (48 // comm.size, 8, 8))
    u, v = np.zeros(box.extent, "f4"), np.zeros(box.extent, "f4")
    lap = lambda w: sum(np.roll(w, 1, a) + np.roll(w, -1, a) - 2 * w for a in range(3))

    def advance(a):
        v[...] += 0.1 * (lap(u) - eval(term))
        v[3, 3, 3] += a[0]
        u[...] += v
        time.sleep(0.005)
    with sbx.exit_on_error(), sbx.Run(comm, steps=240, compress=sys.argv[2], checkpoint_folder="out", checkpoint_every_steps=80) as run:
        run.protect_field("u", u, grid, box), run.protect_field("v", v, grid, box)
        run.solve(sources=lambda n: [0.1 * (1 - 2 * (q := ((n - 45) / 12) ** 2)) * np.exp(-q) * (n < 100)], advance=advance, energy=lambda: float(np.sum(v * v / 0.1 - u * lap(u - v), dtype=float)))
    if comm.rank == 0:
        np.save("u.npy", u)
    sys.exit()
scratch = tempfile.TemporaryDirectory()
prefix, home, me, wrong = os.environ["SBX_PREFIX"], scratch.name + "/nonlinear", os.path.abspath(__file__), 0
os.environ["PYTHONPATH"] = glob.glob(prefix + "/lib/python3*/*-packages")[0]


def start(level, term, fresh):
    if fresh:
        shutil.rmtree(home, ignore_errors=True), os.makedirs(home)
    open(home + "/term", "w").write(term)
    return subprocess.Popen([prefix + "/bin/sbx", *"run --machines 2 --spares 1 --ranks 2 --store stores --".split(), sys.executable, me, "rank", level], cwd=home, stderr=open(home + "/log", "a"))


for term in "10 * np.tanh(u.astype(float)**3)", "0.5 * np.sin(u)**3":
    assert start("lossless", term, True).wait() == 0
    right = np.load(home + "/u.npy")
    for level in ["lossless"]:
        job = start(level, "0", True)
        while job.poll() is None and not any("checkpoint_saved" in open(p).read() for p in glob.glob(home + "/stores/machine0/events.jsonl")):
            time.sleep(0.01)
        open(home + "/term", "w").write(term)
        job.terminate(), job.wait()
        job = start(level, term, False)
        error = job.wait() == 0 and np.linalg.norm(np.load(home + "/u.npy") - right) / np.linalg.norm(right)
        wrong |= bool(error > 1e-3)
        print(f"{term}; {level}: code {job.returncode}, error {error:.2g}", "WRONG" * bool(error > 1e-3), flush=True)
sys.exit(wrong)
