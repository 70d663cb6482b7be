"""Jobs of sbx-wave on named machines, in private network, mount and process namespaces.

It needs root and SBX_PREFIX. Machine i sees the folder disk{i} as `local`, which has its store.
"""
import contextlib
import os
import shutil
import signal
import struct
import subprocess
import sys
import time
from pathlib import Path

if "JOBS_INSIDE" not in os.environ:
    os.execvpe("unshare", ["unshare", "--net", "--mount", "--pid", "--ipc", "--fork",
                           "--kill-child", "--mount-proc", sys.executable, "-B", *sys.argv],
               os.environ | {"JOBS_INSIDE": "1"})

PREFIX = Path(os.environ.get("SBX_PREFIX") or sys.exit("set SBX_PREFIX to an installed sbx"))
SBX = PREFIX / "bin/sbx"
CONTROL = "control" in sys.argv[1:]
HERE = Path(__file__).resolve().parent
WORK = Path("/dev/shm/work")
MPIRUN = ("mpirun -q --allow-run-as-root --oversubscribe --bind-to none --mca pml ob1 --mca btl "
          "tcp,self --mca btl_tcp_if_include lo --mca mpi_yield_when_idle 1").split()


def sh(text):
    subprocess.run(text, shell=True, check=True)


sh(f"ip link set lo up && mount -t tmpfs -o size=4g none /dev/shm && mkdir -p {WORK}/local")
os.chdir(WORK)
os.environ.update(OMP_NUM_THREADS="1", TMPDIR="/dev/shm")
Path("secret").touch(mode=0o600)
Path("secret").write_text("a test's own secret")


def verdict(holds, figure):
    print(figure, flush=True)
    os._exit(0 if holds else 1)


def family(pid):
    children = {}
    for entry in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            parent = int((entry / "stat").read_text().rpartition(")")[2].split()[1])
            children.setdefault(parent, []).append(int(entry.name))
    found = [pid]
    for one in found:
        found += children.get(one, [])
    return found


class Job:
    """`launcher` is mpirun or node. `setup` maps a machine to a shell command that it runs first,
    among its own mounts."""
    count = 0

    def __init__(self, launcher, machines, program, spares=0, setup=None, **environment):
        def on(i, *words):
            Path(f"disk{i}").mkdir(exist_ok=True)
            first = (setup or {}).get(i, "true")
            return ["unshare", "-m", "sh", "-c",
                    f'mount --bind disk{i} local && {first} && exec "$@"', "sh", *words]

        store = WORK / "local/store"
        if launcher == "node":
            members = [f"127.0.0.1:{7000 + i}" for i in machines]
            commands = [on(i, SBX, "node", "--members", ",".join(members), "--self", member,
                           "--machine", f"m{i}", "--store", store, "--secret-file", "secret",
                           "--ranks", len(machines) - spares, "--spares", spares, "--", *program)
                        for i, member in zip(machines, members)]
        else:
            ranks = [[":", "-n", 1, *on(i, "env", f"SBX_MACHINE=m{i}", f"SBX_STORE={store}",
                                        *program)] for i in machines]
            commands = [MPIRUN + sum(ranks, [])[1:]]
        Job.count += 1
        self.path = WORK / f"log{Job.count}"
        self.processes = [subprocess.Popen(list(map(str, words)), stdin=subprocess.DEVNULL,
                                           stdout=open(self.path, "a"), stderr=subprocess.STDOUT,
                                           env=os.environ | environment) for words in commands]

    def log(self):
        return self.path.read_text(errors="replace")

    def has_ended(self):
        return all(process.poll() is not None for process in self.processes)

    def until(self, test, limit_s=300):
        deadline = time.monotonic() + limit_s
        while not test() and not self.has_ended():
            if time.monotonic() > deadline:
                verdict(False, f"{self.log()}\nhung for {limit_s} s")
            time.sleep(0.005)
        return self

    def kill(self, *which):
        chosen = [self.processes[i] for i in which] or self.processes
        for pid in [pid for one in chosen if one.poll() is None for pid in family(one.pid)]:
            with contextlib.suppress(OSError):
                os.kill(pid, signal.SIGKILL)
        for process in chosen:
            process.wait()

    def end(self, wanted=None):
        """If it does not give the code `wanted`, the case has shown nothing."""
        self.until(lambda: False)
        self.code = max(process.wait() for process in self.processes)
        print("exit code", self.code, "|", self.log().strip().rpartition("\n")[2][:400], flush=True)
        if wanted is not None and self.code != wanted:
            verdict(False, f"a job that only prepares the case gave {self.code}, not {wanted}")
        return self


def sbx(*words, **environment):
    done = subprocess.run([SBX, *map(str, words)], stdout=subprocess.PIPE, text=True,
                          stderr=subprocess.STDOUT, env=os.environ | environment)
    return done.returncode, done.stdout


def wipe():
    for disk in WORK.glob("disk[0-9]*"):
        shutil.rmtree(disk)


def wave(side=16, shots=0, receivers=1, out="out", **settings):
    """The command of one shot, or of a survey."""
    Path("shots.csv").write_text(
        "shot,x_m,y_m,z_m\n" + "".join(f"{i + 1},{60 + i},160,160\n" for i in range(shots)))
    Path("receivers.csv").write_text("x_m,y_m,z_m\n" + "".join(
        f"{20 * (i % side)},{20 * (i // side % side)},200\n" for i in range(receivers)))
    sources = 'shots = { file = "shots.csv" }' if shots else \
        "sources = [{ position_m = [100.0, 160.0, 160.0] }]"
    Path("run.toml").write_text(f"""grid = {[side] * 3}
spacing_m = [20.0, 20.0, 20.0]
dt_s = 0.001
compress = "off"
steps = 100
model = {{ kind = "uniform", speed_m_per_s = 1500 }}
wavelet = {{ peak_hz = 10.0, delay_s = 0.1, amplitude = 1e9 }}
receivers = {{ file = "receivers.csv" }}
{sources}
""")
    return [PREFIX / "bin/sbx-wave", "run.toml", "--out", out,
            *(word for key, value in settings.items() for word in ("--set", f"{key}={value}"))]


def library(name):
    sh(f"cc -O1 -shared -fPIC -o {name}.so {HERE}/{name}.c -ldl")
    return str(WORK / f"{name}.so")


def shared_disk(path, bytes_s):
    """The environment in which the files under `path` are on one disk of that rate."""
    Path("counters").write_bytes(bytes(24))
    return {"LD_PRELOAD": library("_shared_disk"), "SHARED_PATH": str(WORK / path),
            "SHARED_BYTES_PER_S": str(bytes_s), "SHARED_COUNTERS": str(WORK / "counters")}


def bytes_read():
    return struct.unpack("3q", Path("counters").read_bytes())[1]


def size_of(folder, pattern="*"):
    total = 0
    for path in Path(folder).rglob(pattern):
        with contextlib.suppress(OSError):
            total += path.stat().st_size * path.is_file()
    return total


def bad_sector(file):
    """The environment in which that file cannot be read. The control only spoils its bytes."""
    status = file.stat()
    if CONTROL:
        file.write_bytes(bytes(status.st_size))
        return {}
    return {"LD_PRELOAD": library("_bad_sector"), "BAD_INODE": str(status.st_ino),
            "BAD_DEVICE": str(status.st_dev)}
