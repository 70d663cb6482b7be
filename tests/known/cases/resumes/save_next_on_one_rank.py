"""Only rank 0 calls `save_next`, as under `if rank == 0` or by its own clock. The job must save or be refused, and not hang."""
from _jobs import Job, control, verdict

job = Job("job", '''
with sbx.exit_on_error(), open_run("a", 30, compress="lossless") as run:
    wave = Wave(run)
    run.solve(after_step=lambda n: n == 7 and (comm.rank == 0 or "True" in words) and run.save_next(), **wave.solver())
''')
code = job.start(control, limit_s=15)
verdict(code in (0, 64), f"exit code {code}")
