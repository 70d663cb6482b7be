"""Another local user must not be able to stall a job through the port on which a node serves its ranks (a security hole).
Two nodes run sbx-wave. Another user finds each such port in /proc/net/tcp, and sends one byte on each of four connections.
The job, of a second or two, must end with 0 and no restart, within 20 s.
In the control, those connections send nothing."""
from _users import *

DRIP = """
import socket, sys, time
held = {}
while True:
    for local, state in (line.split()[1:4:2] for line in open("/proc/net/tcp")):
        if state == "0A" and local.startswith("0100007F") and (port := int(local[-4:], 16)) > 7001 and port not in held:
            try:
                held[port] = [socket.create_connection(("127.0.0.1", port)) for _ in range(4)]
                [link.send(sys.argv[1].encode()) for link in held[port]]
            except OSError:
                pass
    time.sleep(0.02)
"""
start(as_user(OTHER, sys.executable, "-c", DRIP, "" if CONTROL else "x"), cwd="/")
secret = own_file("secret", b"the case's own secret")
members = [f"127.0.0.1:{7000 + i}" for i in range(2)]
words = "--members", ",".join(members), "--ranks", 2, "--secret-file", secret
nodes = [start(as_user(OWNER, SBX, "node", *words, "--self", member, "--store", f"s{i}", "--", WAVE, run_file(2000), "--out", "out"))
         for i, member in enumerate(members)]
began = time.monotonic()
until(lambda: all(node.poll() is not None for node in nodes), 160)
codes = [node.wait() for node in nodes]
seconds, restarts = time.monotonic() - began, log().count("starting incarnation") // 2
verdict(codes == [0, 0] and restarts == 0 and seconds < 20, f"exit codes {codes} after {seconds:.0f} s and {restarts} restarts")
