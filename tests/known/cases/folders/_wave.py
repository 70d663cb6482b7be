"""Small runs of sbx-wave, on top of _jobs. Each rank is a machine."""
from _jobs import *
import numpy as np  # noqa: F401

KEYS = dict(grid="[24, 16, 16]", spacing_m="[20.0, 20.0, 20.0]", dt_s=0.002, steps=120,
            model='{ kind = "uniform", speed_m_per_s = 2000 }', receivers_m="[[140.0, 100.0, 100.0], [333.0, 111.0, 52.0]]",
            sources="[{ position_m = [103.0, 100.0, 100.0], peak_hz = 10.0, delay_s = 0.15, amplitude = 1e9 }]")


def run_file(**keys):
    Path("run.toml").write_text("".join(f"{key} = {value}\n" for key, value in (KEYS | keys).items() if value is not None))


def survey_file(shots=2, **keys):
    Path("shots.csv").write_text("shot,x_m,y_m,z_m\n" + "".join(f"{n + 1},{100 + 25 * n},100,100\n" for n in range(shots)))
    Path("receivers.csv").write_text("x_m,y_m,z_m\n200,110,90\n333,111,52\n")
    run_file(sources=None, receivers_m=None, wavelet="{ peak_hz = 10.0, delay_s = 0.15, amplitude = 1e9 }",
             shots='{ file = "shots.csv" }', receivers='{ file = "receivers.csv" }', **keys)


def spawn_wave(out="out", ranks=2, old=False, before="", **settings):
    program = Path(os.environ["SBX_05_PREFIX"] if old else PREFIX, "bin/sbx-wave")
    line = f'SBX_MACHINE=m$PMIX_RANK SBX_STORE=stores/$PMIX_RANK exec {before} "$@"'
    sets = [word for key, value in settings.items() for word in ("--set", f"{key}={value}")]
    job = subprocess.Popen([*MPIRUN, "-n", str(ranks), "sh", "-c", line, "sh", program, "run.toml", "--out", out, *sets],
                           stdin=subprocess.DEVNULL, stdout=open("log", "w"), stderr=subprocess.STDOUT)
    job.log = Path("log")
    atexit.register(end, job)
    return job


def wave(*words, **more):
    return wait(spawn_wave(*words, **more))


def sbx(*words):
    done = subprocess.run([SBX, *map(str, words)], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    print(done.stdout, "->", done.returncode)
    return done.returncode, done.stdout


def last(said):
    return said.strip().rpartition("\n")[2][:230]
