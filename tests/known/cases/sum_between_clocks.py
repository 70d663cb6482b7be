"""The step adds to a sum in protected Bytes, which also hold two times, one on each side of it.
The checks' test steps must not stay in the sum. With `control`, the Bytes hold one time.
"""
from starts import start, verdict

PROGRAM = """
import json
began, book = time.time(), {"sum": 0.0}
def save():
    elapsed_s = 0 if control else time.time() - began
    return json.dumps({"at": time.time(), "book": book, "elapsed_s": elapsed_s}).encode()
def advance(amplitudes):
    np.add(u, amplitudes[0], out=u); book["sum"] += float(u.mean())
with sbx.exit_on_error(), open_run(compress="lossless") as run:
    run.protect_field("u", u, *where)
    run.protect_bytes("book", save, lambda saved: book.update(json.loads(saved)["book"]))
    run.solve(**counter(u) | dict(advance=advance))
tell(book["sum"])
"""
code, told = start(PROGRAM)
verdict(code == 64 or (code, told) == (0, "5050.0"), f"exit {code}; the sum is {told}, for 5050")
