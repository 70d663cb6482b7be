"""Each rank sums its own slab into a whole-grid stack, whose `load` replaces. The job is stopped on two ranks, and resumed on one.
Then the same with a `load` that adds, on the same ranks. docs/bytes.md forbids both.

Right: the whole stack, or a refusal. Happens: one share is lost, or earlier shots count twice, with exit code 0.
"""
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


def program(folder, adds=False, stop_at=0):
    stack = np.zeros(8)
    for shot in 1, 2:
        with open_run(f"{folder}/shot{shot}", 40) as run:
            u, solver = counter(run, shot)
            if adds:
                run.protect_bytes("stack", stack.tobytes, lambda saved: np.add(stack, np.frombuffer(saved), out=stack))
            else:
                protect(run, "stack", stack)
            run.begin(**solver)
            while run.step():
                stack[comm.rank * u.size:][:u.size] += u.ravel()
                if shot == 2 and run.steps_done() == stop_at:
                    fault(signal.SIGTERM)
            run.finish()
    return comm.allreduce(stack).sum()


if len(sys.argv) > 1:
    from mpi4py import MPI
    import sbx
    comm = MPI.COMM_WORLD
    with sbx.exit_on_error():
        result = program(**json.loads(sys.argv[1]))
    if comm.rank == 0:
        print(json.dumps(result))
    sys.exit()

right = (0, 8 * 3 * 820)
print("right is", right)
start(2, folder="a", stop_at=5)
fewer = start(1, folder="a")
start(2, folder="b", adds=True, stop_at=5)
adding = start(2, folder="b", adds=True)
sys.exit(not all(got == right or got[0] == 64 for got in (fewer, adding)))
