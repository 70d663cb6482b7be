"""A program keeps its phase, "loading" or "unloading", in a file of its folder. It is killed between two saves, just after the phase has changed.
The user then copies the idle folder with `cp -r`, and resumes the copy. It is whole, so it must resume. The control copies with `cp -a`.
"""
from _site import *

Path("p.py").write_text('''
import os, sys, time, numpy as np, sbx
from pathlib import Path
from mpi4py import MPI
out, u = Path(sys.argv[1]), np.zeros((8, 8, 8))
with sbx.exit_on_error(), sbx.Run(MPI.COMM_WORLD, steps=60, compress="lossless", progress=False, checkpoint_folder=out, checkpoint_every_steps=10, checkpoint_copies=1) as run:
    run.protect_field("u", u, u.shape, ((0, 0, 0), u.shape)); run.no_inputs()
    print("began", run.begin(sources=lambda n: [1.0], advance=lambda s: np.add(u, s[0], out=u), energy=lambda: float(np.sum(u * u))), flush=True)
    while run.step():
        n = run.steps_done()
        if n % 10 == 7: (out / "phase.txt").write_text(["loading  ", "unloading"][n // 10 % 2])
        if n == 38 and len(sys.argv) > 2: os.kill(os.getpid(), 9)
        time.sleep(0.05)
    run.finish()
''')
call(*MPIRUN, "-n", 1, sys.executable, "p.py", "out", "dies")
sh(f"cp {'-a' if CONTROL else '-r'} out copy")
code, log = call(*MPIRUN, "-n", 1, sys.executable, "p.py", "copy")
print(log)
verdict(code == 0 and "began 30" in log, f"the copy gave {code}; it resumed: {'began 30' in log}")
