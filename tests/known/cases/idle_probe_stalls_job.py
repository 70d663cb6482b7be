"""A monitoring probe on each machine connects to every port that sbx's own processes (not the
ranks) listen on, sends nothing, and keeps the connection. The job must finish with no restart.
Today the process that looks after the ranks stops serving them, so they hang in MPI_Init or
MPI_Finalize. With `always` the probe also finds the ports of each restart. With `control` it
connects only to the ports in --members.
"""
from nodes import *
import re, socket

job = Job(3, 3, 0, *client(SERIES), 300, flags=["--timeout", 2, "--stall-timeout", 3])
job.saved(100)
held = {}


def probe():
    if held and "always" not in sys.argv:
        return
    for line in subprocess.run(
        ["ss", "-Hltnp4"], capture_output=True, text=True
    ).stdout.splitlines():
        port = int(line.split()[3].rsplit(":", 1)[1])
        if (
            '(("sbx' in line
            and port not in held
            and ("control" not in sys.argv or f"127.0.0.1:{port}" in job.members)
        ):
            held[port] = socket.socket()
            held[port].connect_ex(("127.0.0.1", port))
    time.sleep(0.2)


job.until(probe, limit_s=110)
code = job.end()
restarts = len({line.split("starting")[1] for line in log() if "starting incarnation" in line})
verdict(code == 0 and restarts == 0, f"exit {code}, after {restarts} restarts")
