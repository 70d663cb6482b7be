"""After the Run, rank 0 spends 20 s sending its results to a server, while the others wait. The
stall timeout is 3 s. Ranks that read or write are never restarted, "however long it takes".
"""
from nodes import *
import socket, threading

server = socket.create_server(("127.0.0.1", 0))


def serve():
    while True:
        with server.accept()[0] as peer:
            while peer.recv(1 << 20):
                time.sleep(0.0005)


threading.Thread(target=serve, daemon=True).start()
job = Job(
    3,
    3,
    0,
    *client(
        SERIES
        + """
import socket
if comm.rank == 0:
    results, end = bytes(bytearray(b"x" * (1 << 20))), time.monotonic() + 20
    with socket.create_connection(("127.0.0.1", int(sys.argv[3]))) as store:
        while time.monotonic() < end: store.sendall(results)
comm.barrier()
"""
    ),
    50,
    server.getsockname()[1],
    flags=["--stall-timeout", 3],
)
code = job.end(limit_s=110)
restarts = len({line for line in log() if "starting incarnation" in line and "no progress" in line})
verdict(code == 0 and restarts == 0, f"exit {code}, after {restarts} restarts for a stall")
