"""A program names the folders of its two Runs after the time, and always crashes after both have
finished. Each start has other initial values. With --max-failures 2 the job must give up with
the code of the rank, within 6 starts.
With `control` the folders are fixed.
"""
from starts import *

PROGRAM = """
name = "fixed" if control else comm.bcast(str(time.time_ns()))
if comm.rank == 0: print(file=open("starts", "a"), flush=True)
for shot in "ab":
    u[:] = 0 if control else comm.bcast(Path("starts").stat().st_size)
    with sbx.exit_on_error(), open_run(name + shot, 20, compress="lossless", checkpoint_fingerprint=name + shot) as run:
        run.protect_field("u", u, *where); run.solve(**counter(u))
sys.exit(3)
"""
(work / "starts").touch()
starts = lambda: (work / "starts").stat().st_size
job = subprocess.Popen([SBX, "supervise", "--max-failures", "2", "--", *command(PROGRAM)], cwd=work)
while job.poll() is None and starts() <= 6: time.sleep(0.01)
code = job.poll()
job.terminate(); job.wait()
verdict(code == 3 and starts() <= 6, "it made a seventh start" if code is None else f"exit {code} after {starts()} starts")
