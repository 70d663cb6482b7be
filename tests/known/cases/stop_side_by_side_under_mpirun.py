"""Two shots run side by side under `sbx supervise -- mpirun`, and one has slow steps. A stop must save
both. With `control` each waits for the other before it exits.
"""
from starts import *

PROGRAM = """
shot = comm.rank // 2; group = comm.Split(shot)
with sbx.exit_on_error():
    try:
        with open_run(f"shot{shot}", 3000, group, compress="lossless", checkpoint_archive=f"archive/{shot}") as run:
            run.protect_field("u", u, (2, 8, 8), ((group.rank, 0, 0), u.shape))
            def after_step(n):
                if shot and n == 3: Path("there").touch()
                time.sleep(4 if shot else 0.02)
            run.solve(**counter(u), after_step=after_step)
    finally:
        if control: comm.barrier()
"""
job = subprocess.Popen([SBX, "supervise", "--", *command(PROGRAM, ranks=4)], cwd=work)
while job.poll() is None and not (work / "there").exists():
    time.sleep(0.05)
job.terminate()
code = job.wait()
counts = [len(list(work.glob(f"archive/{shot}/**/*.manifest"))) for shot in (0, 1)]
verdict(code == 75 and all(counts), f"exit {code}; checkpoints in the archives: {counts}")
