"""A program names the folders of its two Runs after the time, and always crashes after both have
finished. Each start has other initial values. With --max-failures 2 the job must give up with
the code of the rank, within 6 starts.
With `control` the folders are fixed.
"""
from starts import *

PROGRAM = """
name = "fixed" if control else comm.bcast(str(time.time_ns()))
if comm.rank == 0: print(file=open("starts", "a"), flush=True)
if Path("starts").stat().st_size > 6: sys.exit(64)
for shot in "ab":
    u[:] = 0 if control else int(name) % 9973
    with sbx.exit_on_error(), open_run(name + shot, 20, compress="lossless", checkpoint_fingerprint=name + shot) as run:
        run.protect_field("u", u, *where); run.solve(**counter(u))
sys.exit(3)
"""
code = sh(SBX, "supervise", "--max-failures", 2, "--", *command(PROGRAM)).returncode
verdict(code == 3, f"exit {code} after {(work / 'starts').stat().st_size} starts")
