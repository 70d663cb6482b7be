"""An unedited script compiles its kernel with f2py in a temporary folder at each start, and sums into Bytes.

It should resume after a stop. It ends with 64, as rebuilt, since the module's file holds that folder's name. A
fingerprint is the way on.
"""
import os, subprocess, sys, tempfile
from pathlib import Path
if "INSIDE" not in os.environ:
    os.execvpe("unshare", ["unshare", "-n", sys.executable, *sys.argv], os.environ | {"INSIDE": "1"})
os.system("ip link set lo up")
PREFIX = Path(os.environ["SBX_PREFIX"])
scratch = tempfile.TemporaryDirectory()
os.chdir(scratch.name)
os.environ.update(PYTHONPATH=str(next(PREFIX.glob("lib/python3*/*-packages"))), OMP_NUM_THREADS="1", OPENBLAS_NUM_THREADS="1")
MPIRUN = "mpirun -q --allow-run-as-root --oversubscribe --bind-to none --mca mpi_yield_when_idle 1 --mca btl tcp,self --mca btl_tcp_if_include lo -n".split()


def start(*words, ranks=2, before=(), limit=60):
    done = subprocess.run(["timeout", "-k", "3", str(limit), *map(str, before), *MPIRUN, str(ranks), sys.executable, "client.py", *map(str, words)], capture_output=True, text=True)
    print(*words, "->", done.returncode, done.stdout.strip(), "|", " / ".join(list(dict.fromkeys(done.stderr.splitlines()))[-2:]), flush=True)
    return done.returncode, done.stdout.strip()


Path("client.py").write_text(r'''
import os, subprocess, sys, tempfile, time, numpy as np, sbx
from mpi4py import MPI
build = tempfile.TemporaryDirectory(); open(build.name + "/k.f90", "w").write("real function f(x)\nf = x\nend\n")
subprocess.run([sys.executable, "-m", "numpy.f2py", "-c", "k.f90", "-m", "k"], cwd=build.name, capture_output=True, check=True)
sys.path.append(build.name); import k
u, image = np.zeros((1, 1, 8)), np.zeros(1)
with sbx.exit_on_error(), sbx.Run(MPI.COMM_WORLD, steps=60, checkpoint_folder="out", checkpoint_copies=1, progress=False) as run:
    run.protect_field("u", u, u.shape, ((0, 0, 0), u.shape)); run.no_inputs()
    run.protect_bytes("image", image.tobytes, lambda saved: np.copyto(image, np.frombuffer(saved)))
    run.begin(sources=lambda n: [1.0], advance=lambda s: np.add(u, s[0], out=u), energy=lambda: float(np.sum(u * u)))
    while run.step():
        image += k.f(u.flat[0])
        if run.steps_done() == 5: os.kill(os.getpid(), 15), time.sleep(0.1)
    run.finish()
print(image[0])
''')
assert start(ranks=1)[0] == 75
sys.exit(start(ranks=1) != (0, "1830.0"))
