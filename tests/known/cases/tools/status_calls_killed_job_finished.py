"""A trial finishes under `sbx run`. The run is extended in the same store under `sbx supervise`, and that job is killed.

`sbx status` must not say "finished" with code 0, during that job or after it (O7). In the control the trial runs under supervise too."""
from _site import *

settings = "compress=lossless", "checkpoint_copies=1", "checkpoint_every_steps=500"
environment = os.environ | {"SBX_STORE": f"{work}/stores/machine0"}
start = lambda *more: subprocess.Popen([NEW / "bin/sbx", "supervise", "--", "mpirun", "-q", "--allow-run-as-root", "--bind-to", "none", "-n", "1",
                                        *wave(*settings, *more)], env=environment, stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
state = lambda: json.loads(sbx("status", "stores", "--json")[1])[0]["state"]
assert (start().wait() if CONTROL else run(wave(*settings), 1)) == 0
job = start("steps=1000000")
while job.poll() is None and not any(event["step"] > 600 for event in events("stores", "checkpoint_saved")):
    time.sleep(0.05)
during = state()
job.kill(), job.wait(), time.sleep(4)
verdict("finished" not in (during, state()), f'status said "{during}" during the job, and "{state()}" after it was killed')
