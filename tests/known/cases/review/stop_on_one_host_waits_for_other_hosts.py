"""The store has one finished, archived run. The next job is one process, with no launcher, under `sbx supervise`. It is stopped before its first run.

No rank is on another host, so the stop must give 75 at once, as in 0.5 (cluster.md). Control: the process is started by `mpirun -n 1`."""
from _site import *

os.environ.update(SBX_STORE=f"{work}/store", SBX_STOP_PATIENCE_S="3", PYTHONPATH=python_path())
assert sbx("supervise", "--", *wave("compress=off", "checkpoint_copies=1", "checkpoint_every_steps=500", "archive=archive"))[0] == 0
launcher = "mpirun -q --allow-run-as-root --bind-to none -n 1".split() if CONTROL else []
program = "from mpi4py import MPI; import sbx, time; open('reading', 'w'); time.sleep(40)"
job = subprocess.Popen([NEW / "bin/sbx", "supervise", "--", *launcher, sys.executable, "-c", program], stdin=subprocess.DEVNULL)
while not Path("reading").exists() and job.poll() is None:
    time.sleep(0.1)
began, signals = time.monotonic(), 0
while job.poll() is None:
    job.terminate()
    signals += 1
    try:
        job.wait(15)
    except subprocess.TimeoutExpired:
        pass
verdict(job.returncode == 75 and signals == 1, f"the job gave {job.returncode} after {signals} signals and {time.monotonic() - began:.0f} s")
