"""With no SBX_STORE, a trial with an archive is killed while its newest save is not archived. Its archive's disk is then taken away. Another job, in a folder beside it and with an
archive of its own, is stopped after its first save, and must give 75. In the control the trial's archive stays.
"""
from _site import *

MPIRUN = "mpirun -q --allow-run-as-root --oversubscribe --bind-to none --mca mpi_yield_when_idle 1".split()
words = lambda out, *more: list(map(str, [*MPIRUN, "-n", 1, *wave("compress=off", "checkpoint_every_steps=100", "checkpoint_copies=1", "steps=1000000", *more, out=out)]))
sh("mkdir tape; mount -t tmpfs -o ro none tape; mount -t tmpfs none tape")
for _ in range(2):
    atexit.register(call, "umount", "-l", work / "tape")
trial = subprocess.Popen(words("trial", "archive=tape/trial"), stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL)
while not events("trial", "checkpoint_archived") and trial.poll() is None:
    time.sleep(0.05)
rank = int(call("pgrep", "-P", trial.pid)[1])
newest = lambda name: max(event["step"] for event in events("trial", name))
while True:
    os.kill(rank, signal.SIGSTOP)
    while set(call("ps", "-L", "-o", "state=", "-p", rank)[1].split()) != {"T"}:
        time.sleep(0.01)
    if newest("checkpoint_saved") > newest("checkpoint_archived"): break
    os.kill(rank, signal.SIGCONT)
    time.sleep(0.02)
os.kill(rank, signal.SIGKILL)
trial.wait()
if not CONTROL:
    sh("umount tape")
other = subprocess.Popen(words("out", "archive=archive"), stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL)
while not events("out", "checkpoint_saved") and other.poll() is None:
    time.sleep(0.05)
other.send_signal(signal.SIGUSR1)
code = other.wait()
verdict(code == 75, f"the other job's stop gave {code}")
