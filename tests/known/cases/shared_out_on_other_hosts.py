"""The manual's `sbx supervise -- LAUNCHER sbx-wave RUN.toml --out DIR`, with DIR on a shared file system and no SBX_STORE, so the stores
are DIR/store-HOST. The next allocation has other hosts. Every store is whole and in reach, so the same command must resume.
With `control` the hosts are the same."""
from nodes import *
from launch import WAVE

(work / "r.toml").write_text(
    """grid = [24, 16, 20]\nspacing_m = [20.0, 20.0, 20.0]\ndt_s = 0.0013\nmodel = { kind = "basin" }
sources = [{ position_m = [240.0, 160.0, 100.0], peak_hz = 10.0, delay_s = 0.15, amplitude = 1e9 }]\nreceivers_m = [[300.0, 160.0, 100.0]]\n"""
)
sh = lambda line: subprocess.run(line.split(), cwd=work, timeout=100).returncode


def allocation(hosts, steps):
    ranks = (
        f"-n 1 env SBX_MACHINE={host} SBX_HOLDER_WAIT_S=1 {WAVE} r.toml --out out --set steps={steps}"
        for host in hosts
    )
    return sh(
        f"{SBX} supervise -- mpirun -q --allow-run-as-root --oversubscribe --bind-to none --mca mpi_yield_when_idle 1 "
        + " : ".join(ranks)
    )


assert allocation("ab", 200) == 0
code = allocation("ab" if "control" in sys.argv else "cd", 300)
verdict(
    code == 0, f"the second allocation exits {code}; sbx verify out exits {sh(f'{SBX} verify out')}"
)
