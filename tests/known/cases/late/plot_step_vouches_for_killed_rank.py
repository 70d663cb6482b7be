#!/usr/bin/python3
"""0 means that every rank finished (O1). Each rank's script is `solver; python plot.py`, and the
plot imports sbx. Rank 0 has no Run, as if it skipped a finished shot, and is killed once while it
writes its file. The control's plot does not import sbx."""
from _lab import *
PROGRAM = """
rank = comm.rank
MPI.Finalize()
if rank == 0:
    with open("result", "w") as file:
        print("half", file=file, flush=True)
        if not os.path.exists("killed"):
            open("killed", "w").close()
            os.kill(os.getpid(), signal.SIGKILL)
        print("whole", file=file)
"""
script = f'"$@"; "$1" -c "import {"os" if CONTROL else "sbx"}"'
result = start(PROGRAM, "job", launcher=[PREFIX / "bin/sbx", "run", "--machines", 2, "--ranks", 2, "--store", "store",
                                         "--", "sh", "-c", script, "sh"])
text = (ROOT / "job/result").read_text().split()
print(said(result))
print("exit code", result.returncode, "and the file has", text)
sys.exit(result.returncode == 0 and "whole" not in text)
