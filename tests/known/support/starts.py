"""Starts a small counting client, or sbx-wave, several times on the same stores.
"""
from nodes import *
import json
from launch import PREFIX, WAVE

control = "control" in sys.argv
MPIRUN = "mpirun -q --allow-run-as-root --oversubscribe --bind-to none --mca mpi_yield_when_idle 1"
PRELUDE = """
os.environ.update(SBX_MACHINE=f"m{comm.rank}", SBX_STORE=f"stores/{comm.rank}")
words, control = sys.argv[2:], "control" in sys.argv
u, v, image = np.zeros((3, 1, 8, 8)); where = (comm.size, 8, 8), ((comm.rank, 0, 0), u.shape)
def open_run(folder="out", steps=100, ranks=comm, **options):
    return sbx.Run(ranks, steps=steps, checkpoint_folder=Path(folder).absolute(), progress=False, **options)
def counter(w):
    return dict(sources=lambda n: [1.0], advance=lambda s: np.add(w, s[0], out=w), energy=lambda: float(np.sum(w * w)))
def protect_bytes(run, name, a):
    run.protect_bytes(name, a.tobytes, lambda saved: np.copyto(a, np.frombuffer(saved, a.dtype).reshape(a.shape)))
def stop():
    os.kill(os.getpid(), signal.SIGUSR1); time.sleep(0.5)
def tell(value):
    if comm.rank == 0: Path("told").write_text(str(value))
"""
RUN_FILE = """grid = [32, 24, 24]
spacing_m = [20.0, 20.0, 20.0]
dt_s = 0.0013
steps = 200
model = { kind = "basin" }
sources = [{ position_m = [240.0, 240.0, 240.0], peak_hz = 10.0, delay_s = 0.15, amplitude = 1e9 }]
receivers_m = [[300.0, 240.0, 240.0]]
checkpoint_every_steps = 100
"""


def sh(*words):
    done = subprocess.run(
        list(map(str, words)), cwd=work, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
    )
    print(done.stdout[-1500:], "->", done.returncode, flush=True)
    return done


def command(text, *words, ranks=2):
    """Each rank is a machine with its store in work/stores. The text follows PRELUDE."""
    return (
        *MPIRUN.split(),
        "-n",
        str(ranks),
        *client(PRELUDE + text),
        *map(str, words),
        *sys.argv[1:],
    )


def start(text, *words, ranks=2):
    """Gives the exit code, and what the client passed to `tell`."""
    told = work / "told"
    told.write_text("")
    return sh(*command(text, *words, ranks=ranks)).returncode, told.read_text()


def wave(out, *settings):
    """Runs RUN_FILE on two machines, whose stores are in work/stores."""
    (work / "run.toml").write_text(RUN_FILE)
    sets = [word for setting in settings for word in ("--set", setting)]
    return sh(
        SBX,
        *"run --machines 2 --ranks 2 --store stores --".split(),
        WAVE,
        "run.toml",
        "--out",
        out,
        *sets,
    )


def exported(folder, item="u"):
    """The item's values, or None if the export fails."""
    import numpy as np

    done = sh(SBX, "export", "stores", "--folder", folder, "--item", item, "--out", "item.npy")
    return None if done.returncode else np.load(work / "item.npy")


def unpack(name):
    """Puts the folders of an archive beside this file into `work`."""
    sh("tar", "-xf", Path(__file__).with_name(name)).check_returncode()


def searched(search, *words):
    """Gives the line that a search of tests/accuracy prints for one seed."""
    paths = [*PREFIX.glob("lib/python3*/*-packages"), Path(__file__).parents[3]]
    rank = "env", "PYTHONPATH=" + ":".join(map(str, paths)), "OMP_NUM_THREADS=1"
    program = sys.executable, "-m", f"tests.accuracy.{search}", *words
    done = sh(*MPIRUN.split(), "-n", 1, *rank, "SBX_MACHINE=a", *program,
              ":", "-n", 1, *rank, "SBX_MACHINE=b", *program)
    return next(json.loads(line) for line in done.stdout.splitlines() if line.startswith("{"))
