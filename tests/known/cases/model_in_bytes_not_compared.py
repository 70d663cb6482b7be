"""The solver's parameters are protected as Bytes, as `protect_memory` does with a struct. One is
edited, and the run is resumed. That must be refused. With `control` they are not protected.
"""
from starts import start, verdict

PROGRAM = """
damping = np.array([float(words[0])])
def advance(amplitudes): u[...] = (1 - damping[0]) * u + amplitudes[0]
with sbx.exit_on_error(), open_run(compress="lossless") as run:
    run.protect_field("u", u, *where)
    if not control: protect_bytes(run, "parameters", damping)
    run.solve(**counter(u) | {"advance": advance})
tell(u.mean())
"""
code, first = start(PROGRAM, 0.25)
assert code == 0 and abs(float(first) - 4) < 1e-9
code, second = start(PROGRAM, 0.5)
verdict(code == 64 or abs(float(second) - 2) < 1e-9, f"exit {code}; got {second} in place of 2")
