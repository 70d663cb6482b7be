"""A small survey for the unchanged sbx-wave, in a private network namespace.

Not a case. It needs root and NumPy. VERBOSE=1 prints the logs.
"""
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np

if "INSIDE" not in os.environ:
    os.execvpe("unshare", ["unshare", "-n", sys.executable, *sys.argv],
               os.environ | {"INSIDE": "1"})
subprocess.run("ip link set lo up".split(), check=True)
os.environ.update(OMP_NUM_THREADS="1")
CONTROL = "control" in sys.argv
NEW, V05, V04 = "SBX_PREFIX", "SBX_05_PREFIX", "SBX_OLD_PREFIX"
scratch = tempfile.TemporaryDirectory()
work = Path(scratch.name)
KEYS = dict(
    grid="[48, 32, 32]", spacing_m="[20.0, 20.0, 20.0]", dt_s=0.002,
    steps=200, model='{ kind = "uniform", speed_m_per_s = 1500 }',
    boundary='{ kind = "sponge", width_cells = 6, g_max_per_s = 60.0 }',
    free_surface="true",
    wavelet="{ peak_hz = 8.0, delay_s = 0.16, amplitude = 1e9 }",
    shots='{ file = "shots.csv" }', receivers='{ file = "receivers.csv" }')


def program(name, release=NEW):
    prefix = os.environ.get(release) or sys.exit(f"set {release}")
    return Path(prefix).resolve() / "bin" / name


def run_file(**keys):
    """A key that is None is left out."""
    (work / "run.toml").write_text("".join(
        f"{key} = {value}\n" for key, value in (KEYS | keys).items()
        if value is not None))


def table(name, header, rows):
    lines = [header, *(",".join(map(str, row)) for row in rows)]
    (work / name).write_text("\n".join(lines) + "\n")


def start(*words):
    return subprocess.Popen(
        list(map(str, words)), cwd=work, stdin=subprocess.DEVNULL,
        stdout=open(work / "log", "w"), stderr=subprocess.STDOUT)


def end(process, limit_s=240):
    """Gives the exit code and the log."""
    try:
        code = process.wait(limit_s)
    except subprocess.TimeoutExpired:
        process.kill()
        code = 124
    log = (work / "log").read_text(errors="replace")
    if os.environ.get("VERBOSE"):
        print(log, "exit code", code, flush=True)
    return code, log


def wave(out, settings, release):
    return [program("sbx-wave", release), "run.toml", "--out", out,
            *(word for each in settings for word in ("--set", each))]


def begin(out="out", *settings, release=NEW, store="stores", machines=2):
    return start(program("sbx", release), "run", "--machines", machines,
                 "--ranks", machines, "--store", work / store, "--",
                 *wave(out, settings, release))


def job(*words, **options):
    return end(begin(*words, **options))


def sbx(*words):
    return end(start(program("sbx"), *words))


def shell(line):
    subprocess.run(line, shell=True, check=True, cwd=work)


def last_line(log):
    return log.strip().rpartition("\n")[2]


def gather(folder):
    """[samples, receivers], from traces.sgy."""
    data = (work / folder / "traces.sgy").read_bytes()
    samples = int.from_bytes(data[3220:3222], "big")
    rows = np.frombuffer(data, ">f4", offset=3600).reshape(-1, 60 + samples)
    return rows[:, 60:].T.astype(float)


def analytic(times, source, receivers, surface=True, c=1500.0):
    """For the wavelet of KEYS."""
    def direct(point):
        r = np.linalg.norm(np.subtract(receivers, point), axis=1)
        q = (np.pi * 8 * (times[:, None] - r / c - 0.16)) ** 2
        return 1e9 * (1 - 2 * q) * np.exp(-q) / (4 * np.pi * c * c * r)
    return direct(source) - surface * direct(np.multiply(source, (1, 1, -1)))


def off(got, wanted):
    """Each trace's relative error."""
    return (np.linalg.norm(got - wanted, axis=0)
            / np.linalg.norm(wanted, axis=0))


def expect(code, result):
    if result[0] != code:
        sys.exit(f"set-up gave {result[0]}: {last_line(result[1])}")
    return result[1]


def verdict(holds, figure):
    print(figure)
    sys.exit(not holds)


def tables(shots=(1, 2), depth_m=3):
    table("shots.csv", "shot,x_m,y_m,z_m",
          [(i, 350 + 60 * i, 310, depth_m) for i in shots])
    table("receivers.csv", "x_m,y_m,z_m",
          [(500 + 37 * i, 350, 2) for i in range(4)])


def stop_when(test, process):
    """Sends SIGTERM once the test holds."""
    while process.poll() is None and not test():
        time.sleep(0.005)
    process.terminate()
    return end(process)


def has_saved(pattern):
    """Whether a store that fits the pattern has logged a save."""
    return any("checkpoint_saved" in file.read_text()
               for file in work.glob(pattern + "/events.jsonl"))
