"""Two teams go side by side under `sbx supervise`, and team 1's archive fails. In the next job
team 0 stops before team 1 has opened its run. 75 lets the disks be wiped, so it needs that run
archived. With `control` team 1 is not slow.
"""
from nodes import SBX, verdict, work
from starts import command, sh, start

PROGRAM = """
sbx.join_job(comm, "independent")
is_first = words[0] == "first"
if comm.rank == 1 and not is_first and not control: time.sleep(8)
def after_step(n):
    while is_first and comm.rank == 1 and not Path("shared1").is_file():
        if Path("shared1").exists(): os.rename("shared1", f"gone{time.time_ns()}")
        Path("shared1").touch()
    if n == 100 and comm.rank == 0: stop()
    time.sleep(0.02)
with sbx.exit_on_error(), open_run(
        f"shot{comm.rank}", 1000, MPI.COMM_SELF, compress="lossless", checkpoint_copies=1,
        checkpoint_archive=Path(f"shared{comm.rank}/archive").absolute()) as run:
    run.protect_field("u", u, u.shape, ((0, 0, 0), u.shape))
    run.solve(**counter(u), after_step=after_step, last_step=5 if is_first else 1000)
"""

assert start(PROGRAM, "first")[0] == 0
(work / "shared1").unlink()
code = sh(SBX, "supervise", "--", *command(PROGRAM, "next")).returncode
archived = any(work.glob("shared1/**/*.manifest"))
verdict(code != 75 or archived, f"exit code {code}; team 1 is archived: {archived}")
