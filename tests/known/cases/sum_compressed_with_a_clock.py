"""The step adds to a sum in protected Bytes, which are compressed together with the time.
The checks' test steps must not stay in the sum. With `control`, the time is left out.
"""
from starts import start, verdict

PROGRAM = """
import json, zlib
book = {"sum": 0.0}
def save():
    log = [0 if control else time.time(), book, [n**3 for n in range(300)]]
    return zlib.compress(json.dumps(log).encode())
def load(saved): book.update(json.loads(zlib.decompress(saved))[1])
def advance(amplitudes):
    np.add(u, amplitudes[0], out=u); book["sum"] += float(u.mean())
with sbx.exit_on_error(), open_run(compress="lossless") as run:
    run.protect_field("u", u, *where)
    run.protect_bytes("book", save, load)
    run.solve(**counter(u) | dict(advance=advance))
tell(book["sum"])
"""
code, told = start(PROGRAM)
verdict(code == 64 or (code, told) == (0, "5050.0"), f"exit {code}; the sum is {told}, for 5050")
