"""A loop on `end_step` makes new arrays in each step, protects them with a lambda, and starts two
shots from one initial array. The first shot is resumed. The second must still start from zeros, or
be refused. With `control` each shot has its own copy.
"""
from starts import *

PROGRAM = """
for shot in range(int(words[0])):
    w = u.copy() if control else u
    with sbx.exit_on_error(), open_run(f"shot{shot}", 20, checkpoint_fingerprint=str(shot)) as run:
        run.protect_field("w", lambda: w, *where)
        for n in range(run.restore(), 20): w = w + 1; run.end_step()
        run.finish()
tell(w.mean())
"""
assert start(PROGRAM, 1) == (0, "20.0")
code, value = start(PROGRAM, 2)
verdict(
    code == 64 or (code, value) == (0, "20.0"), f"exit {code}; the second shot has {value}, for 20"
)
