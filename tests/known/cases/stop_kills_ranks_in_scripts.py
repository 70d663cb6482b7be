"""`sbx supervise -- mpirun sh rank.sh`, where the script runs the solver without `exec`. A step
takes 3 s by the time of the stop, as on a real grid. The supervisor gets SIGTERM. Right: 75,
with the steps saved. With `control` the script says `exec`.
"""
import os, signal, subprocess, sys, tempfile, time
from pathlib import Path
from launch import SBX

if "WORK" in os.environ:
    from client import *

    with sbx.exit_on_error(), sbx.Run(
        comm, steps=1000, progress=False, checkpoint_folder=Path(WORK, "out")
    ) as run:
        w = Wave(run)

        def after_step(n):
            if n == 24:
                Path(WORK, "ready").touch()
            if n > 21:
                time.sleep(3)

        run.solve(w.step, w.energy, after_step=after_step)
    sys.exit()
MPIRUN = "mpirun -q --allow-run-as-root --oversubscribe --bind-to none -n 2 --mca btl vader,self --mca mpi_yield_when_idle 1"
with tempfile.TemporaryDirectory() as work:
    Path(work, "rank.sh").write_text(
        f"export OMP_NUM_THREADS=1\n{'exec' * ('control' in sys.argv)} {sys.executable} {Path(__file__).resolve()}\n"
    )
    log = Path(work, "log")
    job = subprocess.Popen(
        [SBX, "supervise", "--", *MPIRUN.split(), "sh", "rank.sh"],
        cwd=work,
        stdout=log.open("w"),
        stderr=subprocess.STDOUT,
        env=os.environ | {"WORK": work, "PHASE": ""},
    )
    while job.poll() is None and not Path(work, "ready").exists():
        time.sleep(0.1)
    job.send_signal(signal.SIGTERM)
    try:
        code = job.wait(90)
    except subprocess.TimeoutExpired:
        job.send_signal(signal.SIGINT)
        job.wait()
        code = "none in 90 s"
    saved = any(
        '"checkpoint_saved"' in events.read_text() for events in Path(work).rglob("events.jsonl")
    )
    print(
        f"exit {code}; {'a' if saved else 'no'} checkpoint; last words: {log.read_text().splitlines()[-1]}"
    )
sys.exit(not (code == 75 and saved))
