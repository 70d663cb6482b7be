"""A lossy Run's final state is the next Run's initial state, as docs/library.md allows. The two
machines' disks have room for the rounded checkpoints; one is too full for a moment, when the
first Run makes its last, lossless one. `solve` returns. A rank is then killed in the second
Run. The job must end well, or at least the same command must. With `control` the disk is never
full.
"""
import os, sys

if "INSIDE" not in os.environ:
    os.execvpe(
        "unshare", ["unshare", "-n", "-m", sys.executable, *sys.argv], os.environ | {"INSIDE": "1"}
    )
from nodes import *

(work / "s1").mkdir()
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=16m", "none", work / "s1"], check=True)
atexit.register(subprocess.run, ["umount", "-l", work / "s1"])
program = client(
    """
os.environ.update(WORK="", PHASE=""); sys.path.insert(0, sys.argv[2]); machine = os.environ["SBX_MACHINE"]
from client import Wave
os.environ["SBX_MACHINE"] = machine; out.mkdir(exist_ok=True); filler = out.parent / "s1/filler"
def once(name): return not (out / name).exists() and not (out / name).touch()
def after_step(n):
    time.sleep(0.005)
    if stage == 0 and n == 230 and comm.rank == 1 and "control" not in sys.argv and once("filled"):
        room = os.statvfs(filler.parent); filler.write_bytes(bytes(room.f_bavail * room.f_frsize))
    if stage == 1 and n == 180 and comm.rank == 1 and once("hit"): os.kill(os.getpid(), signal.SIGKILL)
with sbx.exit_on_error():
    for stage in 0, 1:
        with sbx.Run(comm, steps=230, compress="always", checkpoint_folder=out / f"stage{stage}", checkpoint_fingerprint=f"stage{stage}", checkpoint_every_steps=50, progress=False) as run:
            wave = Wave(run)
            if stage: wave.u[...], wave.v[...] = u, v
            run.solve(advance=lambda _: wave.step(0), energy=wave.energy, after_step=after_step)
            u, v = wave.u, wave.v; filler.unlink(missing_ok=True); comm.barrier()
"""
)
(work / "client.py").rename(work / "chain.py")
program = (
    program[0],
    work / "chain.py",
    program[2],
    Path(sys.modules["nodes"].__file__).parent,
    *sys.argv[1:],
)
codes = [Job(2, 2, 0, *program).end()]
(work / "s1/filler").unlink(missing_ok=True)
if codes[0]:
    codes.append(Job(2, 2, 0, *program).end())
print(
    *[line[:200] for line in log() if "FAILED" in line or "resuming" in line or "another" in line],
    sep="\n",
)
verdict(codes[-1] == 0, f"exit codes of the commands: {codes}")
