"""A survey of counting shots, with frames and a kept array. It skips those that have finished. Not a case."""
import os, signal, sys, time, numpy as np
from pathlib import Path
from mpi4py import MPI
given = dict(word.split("=") for word in sys.argv[1:])
number = lambda name, default: int(given.get(name, default))
world = MPI.COMM_WORLD
if "SBX_INCARNATION" not in os.environ:
    machine = number("first_machine", 0) + world.rank
    os.environ.update(SBX_MACHINE=f"m{machine}", SBX_STORE=f"stores/s{machine}")
import sbx
if "reads_model" in given:
    Path("reading").touch(); time.sleep(60)
teams, steps = number("teams", 1), number("steps", 40)
side = world.rank * teams // world.size
if teams > 1: sbx.join_job(world, "independent")
comm = world.Split(side) if teams > 1 else world
first, end = 12 * comm.rank // comm.size, 12 * (comm.rank + 1) // comm.size
where = (12, 8, 8), ((first, 0, 0), (end - first, 8, 8))
with sbx.exit_on_error():
    for shot in range(number("first_shot", 0), number("shots", 2))[side::teams]:
        out = Path(f"out/shot{shot}")
        if comm.bcast((out / "done").exists()): continue
        u = np.zeros(where[1][1])
        with sbx.Run(comm, steps=steps, compress="lossless", progress=False, checkpoint_folder=out, checkpoint_every_steps=10,
                     checkpoint_archive=f"shared/shot{shot}" * number("archives", 1), checkpoint_fingerprint=f"shot{shot}") as run:
            run.protect_field("u", u, *where); run.no_inputs()
            frames = sbx.Series(run, "frames", u.dtype, *where)

            def after_step(n):
                if n % 4 == 0: frames.append(n, u)
                if shot == number("stops_in", -1) and n == 5: os.kill(os.getpid(), signal.SIGUSR1)
                time.sleep(number("ms", 10) / 1000)
            run.solve(sources=lambda n: [1.0 + shot], advance=lambda s: np.add(u, s[0], out=u), energy=lambda: float(np.sum(u * u)), after_step=after_step)
            assert (u == steps * (1 + shot)).all() and (frames.read(4) == 4 * (1 + shot)).all(), "WRONG"
            run.keep("late", -u, *where)
        comm.Barrier()
        if comm.rank == 0: (out / "done").touch()
