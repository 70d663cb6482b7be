"""What the cases on surveys share: a small survey for the unchanged sbx-wave, in a private network namespace. Not a case."""
from nodes import *
from launch import WAVE
import numpy as np

CONTROL = "control" in sys.argv
KEYS = dict(grid="[48, 32, 32]", spacing_m="[20.0, 20.0, 20.0]", dt_s="0.002", steps="200",
            model='{ kind = "uniform", speed_m_per_s = 1500 }', boundary='{ kind = "sponge", width_cells = 6, g_max_per_s = 60.0 }',
            free_surface="true", wavelet="{ peak_hz = 8.0, delay_s = 0.16, amplitude = 1e9 }",
            shots='{ file = "shots.csv" }', receivers='{ file = "receivers.csv" }')


def run_file(**keys):
    """A key that is None is left out."""
    (work / "run.toml").write_text("".join(f"{key} = {value}\n" for key, value in (KEYS | keys).items() if value is not None))


def table(name, header, rows):
    (work / name).write_text("\n".join([header, *(",".join(map(str, row)) for row in rows)]) + "\n")


def command(out="out", *settings):
    return [WAVE, work / "run.toml", "--out", work / out, *(word for setting in settings for word in ("--set", setting))]


def survey(out="out", *settings, store=None, machines=2, ranks=None, flags=(), limit_s=120, old=False):
    """Under `sbx run`, that of SBX_05_PREFIX if `old`. Gives the exit code and the log."""
    programs = Path(os.environ.get("SBX_05_PREFIX") or sys.exit("set SBX_05_PREFIX to an install of 0.5"), "bin") if old else SBX.parent
    words = ["timeout", "-k", 5, limit_s, programs / "sbx", "run", "--machines", machines, "--ranks", ranks or machines, *flags, "--store", work / (store or f"stores-{out}"), "--",
             programs / "sbx-wave", *command(out, *settings)[1:]]
    done = subprocess.run(list(map(str, words)), stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, errors="replace")
    if os.environ.get("VERBOSE"):
        print(done.stdout, "exit code", done.returncode, flush=True)
    return done.returncode, done.stdout


def last_line(log):
    return log.strip().rpartition("\n")[2]


def gather(shot, out="out"):
    """[samples, receivers], from traces.sgy."""
    data = (work / out / f"shot_{shot:04}" / "traces.sgy").read_bytes()
    samples = int.from_bytes(data[3220:3222], "big")
    return np.frombuffer(data, ">f4", offset=3600).reshape(-1, 60 + samples)[:, 60:].T.astype(float)


def ricker(t, hz, delay_s):
    q = (np.pi * hz * (t - delay_s)) ** 2
    return (1 - 2 * q) * np.exp(-q)


def analytic(wavelet, times, source, receiver, c, surface=True):
    def direct(point):
        r = np.linalg.norm(np.subtract(receiver, point))
        return wavelet(times - r / c) / (4 * np.pi * c * c * r)
    return direct(source) - (direct(np.multiply(source, (1, 1, -1))) if surface else 0)


def off(got, wanted):
    """Each trace's relative error."""
    return np.linalg.norm(got - wanted, axis=0) / np.linalg.norm(wanted, axis=0)
