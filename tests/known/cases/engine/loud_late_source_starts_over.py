"""A field that rises by many orders must not cost a sound linear run its compression.

The solver gives `sources`, `advance` and `energy`, with default options, on slow links. Its second source
fires at step 400, and is 1e5 times as loud as the first. The budget goes by the peak energy so far, so it
grows with the field. The run must give up no steps.
With `control` the second source is 100 times as loud.
"""
import os
import re
import subprocess
import sys
import tempfile
from pathlib import Path

PREFIX = Path(os.environ["SBX_PREFIX"])
LOUDER = "100" if "control" in sys.argv else "1e5"
with tempfile.TemporaryDirectory() as work:
    subprocess.run(["mpicxx", "-std=c++20", "-O2", Path(__file__).parent / "_two_shots.cpp", f"-I{PREFIX}/include",
                    f"-L{PREFIX}/lib", f"-Wl,-rpath,{PREFIX}/lib", "-lsbx", "-o", f"{work}/two_shots"], check=True)
    command = f"run --machines 3 --ranks 3 --rate 20 --store stores -- ./two_shots {LOUDER}"
    done = subprocess.run([PREFIX / "bin/sbx", *command.split()], cwd=work, text=True, stdout=subprocess.PIPE,
                          stderr=subprocess.STDOUT, env=os.environ | {"OMP_NUM_THREADS": "1"})
print(*(line for line in done.stdout.splitlines() if line.startswith("sbx:")), sep="\n")
result = re.search(r"RESULT given_up (\d+) ratio (\S+)", done.stdout)
print(f"{result[1]} steps given up; the traffic shrank {result[2]} times" if result else f"exit code {done.returncode}")
sys.exit(not (done.returncode == 0 and result and result[1] == "0" and float(result[2]) > 3))
