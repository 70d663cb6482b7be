"""A sound solver with a jump of its own finishes.

Under `mpirun`, one step adds another amount to one cell in each start. With `control`, the amount
is fixed.
"""
from _rig import CONTROL, client, job, verdict

PROGRAM = '''
grid, box = (16, 8, 8), ((8 * comm.rank, 0, 0), (8, 8, 8))
u = np.full(box[1], 0.3, "f4")
def step(n):
    if n == 150 and comm.rank == 1:
        u[3, 3, 3] += float(sys.argv[1])
def energy():
    return float(np.sum(np.square(u, dtype=float)))
with sbx.exit_on_error(), sbx.Run(comm, steps=200, compress="round_off", progress=False,
                                  checkpoint_folder="out", checkpoint_every_steps=100) as run:
    run.protect_field("u", u, grid, box)
    run.no_inputs()
    run.solve(step, energy=energy, report=lambda: (energy(), 0.0))
'''
ends = any(job(2, client(PROGRAM, 10 + start * (not CONTROL))).returncode == 0
           for start in range(6))
verdict(ends, "the job ends" if ends else "six starts have gone back")
