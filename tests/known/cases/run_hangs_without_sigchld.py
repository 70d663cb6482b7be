"""`sbx run` is started by a service that ignores SIGCHLD, as forking servers do, and inherits
that. Its program succeeds at once, so it must exit with 0. Today it never learns that its nodes
have gone, and waits for ever. With `control` the signal has its default.
"""
from nodes import *
import signal

handling = signal.SIG_DFL if "control" in sys.argv else signal.SIG_IGN
job = subprocess.Popen(
    [SBX, "run", "--machines", "2", "--ranks", "2", "--store", work / "stores", "--", "true"],
    preexec_fn=lambda: signal.signal(signal.SIGCHLD, handling),
)
try:
    code = job.wait(30)
except subprocess.TimeoutExpired:
    job.kill()
    verdict(False, "hung for 30 s")
verdict(code == 0, f"exit {code}")
