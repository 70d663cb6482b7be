"""Windows whose lossy short run is stepped first, as turns.md allows. The job is stopped, takes a
second pass, and is stopped again in window 1.
Right: it resumes. Happens: 64 for good, "another was to be stepped first"."""
import glob, json, os, signal, subprocess, sys, tempfile, time
import numpy as np

PREFIX = os.environ["SBX_PREFIX"]
work = tempfile.TemporaryDirectory()


def start(ranks=1, prefix=PREFIX, **words):
    """Starts this file's program() in the work folder. Gives the exit code and its result."""
    mpirun = f"mpirun -q --allow-run-as-root --oversubscribe --bind-to none --mca mpi_yield_when_idle 1 -n {ranks}"
    path = glob.glob(prefix + "/lib/python3*/*-packages")[0]
    done = subprocess.run([*mpirun.split(), sys.executable, os.path.abspath(__file__), json.dumps(words)], cwd=work.name,
                          env=os.environ | {"PYTHONPATH": path}, stdout=subprocess.PIPE, text=True, timeout=120)
    told = json.loads(done.stdout) if done.returncode == 0 else None
    print(words, "->", done.returncode, told, flush=True)
    return done.returncode, told


def open_run(folder, steps, **options):
    options = dict(checkpoint_copies=1, checkpoint_every_steps=2, progress=False) | options
    return sbx.Run(comm, steps=steps, checkpoint_folder=os.path.abspath(folder), **options)


def counter(run, rate=1.0):
    """A field that holds rate * steps_done, and its solver."""
    u = np.zeros((1, 1, 8 // comm.size))
    run.protect_field("u", u, (1, 1, 8), ((0, 0, comm.rank * u.size), u.shape))
    return u, dict(sources=lambda n: [rate], advance=lambda s: np.add(u, s[0], out=u), energy=lambda: float(np.sum(u * u)))


def protect(run, name, a):
    run.protect_bytes(name, a.tobytes, lambda saved: np.copyto(a, np.frombuffer(saved, a.dtype)))


def fault(number):
    os.kill(os.getpid(), number)
    time.sleep(0.2)


W, K = 200, 3


def wave(run, at, lossy):
    u, v = np.zeros((2, 1, 1, 24))
    lap = lambda: np.roll(u, 1) + np.roll(u, -1) - 2.05 * u

    def advance(s):
        v[...] += 0.2 * lap()
        v[0, 0, at] += s[0]
        u[...] += v
    if run:
        for name, a, weight in ("u", u, 2.0), ("v", v, 5.0):
            run.protect_field(name, a, a.shape, ((0, 0, 0), a.shape), **(dict(norm="energy", weights=np.array([weight])) if lossy else {}))
        run.no_inputs()
    return u, dict(sources=lambda n: [np.sin(0.7 * n + 0.3) * np.exp(-n / 30)], advance=advance,
                   energy=lambda: float(np.sum(v * v / 0.2 - (u - v) * lap())))


def program(compress, stop_at=0):
    image = np.zeros(24)
    with open_run("long", W * K, checkpoint_every_steps=50) as long:
        u, solver = wave(long, 5, False)
        protect(long, "image", image)
        for window in range(long.begin(**solver) // W, K):
            with open_run(f"short{window}", W, checkpoint_every_steps=50, compress=compress, tolerance=1e-2, checkpoint_tolerance=1e-3) as short:
                v, short_solver = wave(short, 3 + window, True)
                short.begin(**short_solver)
                while short.steps_done() < W:
                    short.step(), long.step()
                    image += (u * v).ravel()
                    if long.steps_done() == stop_at:
                        fault(signal.SIGTERM)
                short.end_here()
                short.finish()
        long.finish()
    return image.tolist()


if len(sys.argv) > 1:
    from mpi4py import MPI
    import sbx
    comm = MPI.COMM_WORLD
    with sbx.exit_on_error():
        result = program(**json.loads(sys.argv[1]))
    if comm.rank == 0:
        print(json.dumps(result))
    sys.exit()


assert start(compress="always", stop_at=300)[0] == 75
assert start(compress="off")[0] == 75  # Asks for the second pass.
assert start(compress="off", stop_at=300)[0] == 75
sys.exit(start(compress="off")[0] != 0)
