"""Two teams under `sbx supervise`. The team on machines 2 and 3 finishes its shot while its archive fails. The next job is stopped while its
ranks read their model. The supervisor sees only machine 0's store, and must not give 75 for the others. In the control the archive works.
"""
from _site import *

Path("shared").mkdir()
if not CONTROL:
    sh("mkdir shared/shot1; mount --bind shared/shot1 shared/shot1")
words = list(map(str, [NEW / "bin/sbx", "supervise", "--", *MPIRUN, "-n", 4, *SHOTS, "teams=2", "ms=50"]))
start = lambda *more: subprocess.Popen([*words, *more], stdin=subprocess.DEVNULL, env=os.environ | {"SBX_STORE": "stores/s0"})
job = start()
while not events("stores/s2", "checkpoint_archived") and job.poll() is None:
    time.sleep(0.01)
if not CONTROL:
    sh("mount --bind -o ro shared/shot1 shared/shot1")
assert job.wait(100) == 0
call("sh", "-c", "umount -l shared/shot1; umount -l shared/shot1")
job = start("shots=4", "reads_model=1")
while not Path("reading").exists() and job.poll() is None:
    time.sleep(0.1)
time.sleep(1)
job.send_signal(signal.SIGUSR1)
code, step = job.wait(100), archived_step("shared/shot1")
verdict(step == 40 or code == 70, f"the stop gave {code}; of shot 1's 40 steps the archive has {step}")
