"""Builds a C++ client against an installed sbx, and starts it on pretend machines in a network
namespace.
"""
import os
import subprocess
import sys
import tempfile
from pathlib import Path

PREFIX = os.environ.get("SBX_PREFIX") or sys.exit("set SBX_PREFIX to an installed sbx")
CONTROL = "control" in sys.argv
scratch = tempfile.TemporaryDirectory()
work = Path(scratch.name)
MPIRUN = ("mpirun -q --allow-run-as-root --oversubscribe --bind-to none --mca pml ob1"
          " --mca btl tcp,self --mca btl_tcp_if_include lo --mca mpi_yield_when_idle 1").split()
IN_NAMESPACE = ["unshare", "-n", "sh", "-c", 'ip link set lo up; exec timeout 90 "$@"', "sh"]


def build(source, prefix=PREFIX, name="client", preload=False):
    """`source` defines program(), and may use all of _wave.hpp."""
    prefix = Path(prefix).resolve()
    (work / f"{name}.cpp").write_text('#include "_wave.hpp"\n' + source)
    subprocess.run(["mpicxx", "-std=c++20", f"{name}.cpp", f"-I{Path(__file__).resolve().parent}",
                    f"-I{prefix}/include", f"-L{prefix}/lib", f"-Wl,-rpath,{prefix}/lib", "-lsbx",
                    *(["-Wl,--no-as-needed", "-lsbx_preload"] if preload else []),
                    "-o", name], cwd=work, check=True)
    return work / name


def start(program, job, machines=(0, 1), has_store=False, **settings):
    """Returns the exit code and the numbers that were told. The program reads `settings` by get."""
    folder = work / job
    folder.mkdir(exist_ok=True)
    each = [[":", "-n", "1", "env", f"SBX_MACHINE=m{m}",
             *([f"SBX_STORE={folder}/stores/m{m}"] if has_store else []), str(program)]
            for m in machines]
    env = os.environ | {"OMP_NUM_THREADS": "1"} | {k: str(v) for k, v in settings.items()}
    done = subprocess.run(IN_NAMESPACE + MPIRUN + sum(each, [])[1:], cwd=folder, env=env, text=True,
                          capture_output=True, errors="replace", stdin=subprocess.DEVNULL)
    said = [line for line in done.stderr.splitlines() if line.startswith("sbx:")]
    told = [float(line.split()[1]) for line in done.stdout.splitlines() if line.startswith("told")]
    print(f"{job} {settings}: exit {done.returncode}", told[:8], said[-1][:400] if said else "")
    return done.returncode, told


def end(is_right, figure):
    print(figure)
    sys.exit(not is_right)
