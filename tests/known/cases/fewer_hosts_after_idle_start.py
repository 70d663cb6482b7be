"""With no SBX_STORE, a run finishes on 4 hosts, is given again on 6 with no step to take, and is then extended on 4, which
is over half. With `control` the second job takes steps.
"""
from starts import *

(work / "run.toml").write_text(RUN_FILE)


def job(hosts, steps):
    script = (
        f"export SBX_MACHINE=h$(echo {hosts} | cut -c$((OMPI_COMM_WORLD_RANK + 1))); exec {WAVE} run.toml --out out"
        f" --set steps={steps} --set compress=off --set checkpoint_copies=1"
    )
    return sh(*MPIRUN.split(), "-n", len(hosts), "sh", "-c", script).returncode


os.environ["SBX_HOLDER_WAIT_S"] = "1"
codes = [job("5381", 20), job("109874", 30 if control else 20), job("7310", 40)]
verdict(not any(codes), f"exit codes {codes}")
