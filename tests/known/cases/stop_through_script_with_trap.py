"""`sbx supervise -- bash job.sh`, where the script tidies up with `trap ... EXIT` and runs mpirun.
It gets SIGTERM in mid-run. Right: 75, with the steps saved. `control` has no trap. With
`ranks`, the script is between mpirun and each rank instead, and has no trap.
"""
import re, signal, subprocess, sys, tempfile, time
from pathlib import Path
from launch import SBX, WAVE

MPIRUN = "mpirun -q --allow-run-as-root --oversubscribe --bind-to none -n 2 --mca btl vader,self --mca mpi_yield_when_idle 1"
SHOT = f"{WAVE} run.toml --out out --set checkpoint_copies=1"
with tempfile.TemporaryDirectory() as work:
    Path(work, "run.toml").write_text(
        'grid = [48, 32, 32]\nspacing_m = [20.0, 20.0, 20.0]\ndt_s = 0.0013\nsteps = 5000000\nmodel = { kind = "basin" }\n'
        "sources = [{ position_m = [300.0, 320.0, 260.0], peak_hz = 10.0, delay_s = 0.15, amplitude = 1e9 }]\n"
    )
    trap = "" if len(sys.argv) > 1 else "trap 'echo tidying up' EXIT\n"
    Path(work, "job.sh").write_text(
        f"{trap}{'' if 'ranks' in sys.argv else MPIRUN} {SHOT}\ncode=$?\necho the shot ended with $code\nexit $code\n"
    )
    log = Path(work, "log")
    job = subprocess.Popen(
        [SBX, "supervise", "--", *MPIRUN.split() * ("ranks" in sys.argv), "bash", "job.sh"],
        cwd=work,
        stdout=log.open("w"),
        stderr=subprocess.STDOUT,
    )
    while job.poll() is None and not re.search(r"step \d+/", log.read_text()):
        time.sleep(0.1)
    job.send_signal(signal.SIGTERM)
    try:
        code = job.wait(60)
    except subprocess.TimeoutExpired:
        job.send_signal(signal.SIGINT)
        job.wait()
        code = "none in 60 s"
    saved = any(
        '"checkpoint_saved"' in events.read_text() for events in Path(work).rglob("events.jsonl")
    )
    print(
        f"exit {code}; {'a' if saved else 'no'} checkpoint; last words: {log.read_text().splitlines()[-1]}"
    )
sys.exit(not (code == 75 and saved))
