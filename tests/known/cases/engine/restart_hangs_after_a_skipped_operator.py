"""A lossy job with two ranks a machine must go on after it has lost a machine.

The solver is a plain leapfrog by `sbx::Fft` on slabs, given as step(n), with default options. It adds its
point source to u before it takes the Laplacian. One node is killed after the first checkpoint, and a spare
takes its place. The job must finish with 0 after that one restart, and its ranks must never be stuck.
With `control` the source is added after the Laplacian.
"""
import os
import re
import subprocess
import sys
import tempfile
from pathlib import Path

PREFIX = Path(os.environ["SBX_PREFIX"])
ORDER = "last" if "control" in sys.argv else "first"
with tempfile.TemporaryDirectory() as work:
    subprocess.run(["mpicxx", "-std=c++20", "-O2", Path(__file__).parent / "_shot.cpp", f"-I{PREFIX}/include",
                    f"-L{PREFIX}/lib", f"-Wl,-rpath,{PREFIX}/lib", "-lsbx", "-o", f"{work}/shot"], check=True)
    # The short stall timeout only shortens the wait.
    command = f"run --machines 3 --spares 1 --ranks 6 --rate 3 --kill 1 --store stores --stall-timeout 20 -- ./shot out {ORDER}"
    job = subprocess.Popen([PREFIX / "bin/sbx", *command.split()], cwd=work, text=True, stdout=subprocess.PIPE,
                           stderr=subprocess.STDOUT, env=os.environ | {"OMP_NUM_THREADS": "1"})
    result = stall = None
    for line in job.stdout:
        if line.startswith("sbx:"):
            print(line, end="")
        result = result or re.match(r"RESULT restarts (\d+) lossy_uses (\d+)", line)
        if stall := re.search(r"the ranks made no progress for \d+ s", line):
            job.kill()   # Ranks die with their node.
            break
    code = job.wait()
print(f"after the restart {stall[0]}" if stall else f"exit code {code}; {result[0] if result else 'no result'}")
sys.exit(not (code == 0 and result and result[1] == "1" and int(result[2]) > 0))
