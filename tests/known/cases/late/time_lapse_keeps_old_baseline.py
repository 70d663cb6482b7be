#!/usr/bin/python3
"""A stage that has used a corrected run must start over or be refused (A5, resume.md).
It reads a baseline's last frame into memory, and a monitor's frames in its loop. The baseline is
then corrected in a new folder. The control reads the monitor's frame into memory too."""
from _lab import *
PROGRAM = """
def forward(folder, seed):
    w = np.zeros(u.shape)
    run = open_run(folder, compress="off")
    solver = swapping(run, w, seed)
    frames = sbx.Series(run, "frames", w.dtype, *where)
    run.output_steps(at=[100])
    run.solve(**solver, after_step=lambda n: frames.append(n, w))
    return run, frames
with sbx.exit_on_error():
    baseline, frames = forward("baseline_" + words[0], len(words[0]))
    before = frames.read(100)
    monitor, later = forward("monitor", 77)
    early = later.read(100) if words[1] == "early" else None
    with baseline, monitor, open_run("difference", 10, compress="off") as run:
        def body(n):
            run.keep("image", v * ((later.read(100) if early is None else early) - before), *where)
        run.solve(**swapping(run, v), after_step=body)
        run.recall("image", image, *where)
tell(image.tobytes().hex())
"""
import numpy as np
how = "early" if CONTROL else "loop"
right, first, again = (start(PROGRAM, job, name, how) for job, name in
                       [("right", "corrected"), ("job", "first"), ("job", "corrected")])
assert right.returncode == first.returncode == 0, right.stderr + first.stderr
print(said(again))
if again.returncode:
    print("exit code", again.returncode)
    sys.exit(again.returncode != 64)
a, b = (np.frombuffer(bytes.fromhex(one.stdout)) for one in (again, right))
error = np.linalg.norm(a - b) / np.linalg.norm(b)
print(f"exit code 0; the old image: {again.stdout == first.stdout}; error {error:.3g}")
sys.exit(int(error > 1e-9))
