#!/usr/bin/python3
"""Under the preload library with `block_tolerance` and no test steps, every step sends a field and then a fixed table of the same shape.
From step 10, every fifth step leaves the field out, so the table's call comes to the field's place.

Right: the table always arrives exactly. Control: every step sends the field.
"""
from _job import CONTROL, end, start

PROGRAM = '''
u, got, errors = np.zeros((1, 2, 2)), np.empty(4096), []
table = np.sin(0.013 * np.arange(2048) + 0.5)
def step(n):
    u[...] += 1
    if get("control") or n < 10 or n % 5:
        comm.Alltoall(np.cos(0.02 * np.arange(4096) + 0.1 * n + 0.3), got)
    comm.Alltoall(np.tile(table, 2), got)
    errors.append(float(abs(got - np.tile(table, 2)).max()))
with sbx.exit_on_error(), sbx.Run(comm, steps=20, compress="always", block_tolerance=1e-3, progress=False) as run:
    run.protect_field("u", u, (2, 2, 2), sbx.Box((comm.rank, 0, 0), (1, 2, 2)))
    run.no_inputs()
    run.no_test_steps()
    run.solve(step)
tell(error=max(errors))
'''
code, told, _ = start(PROGRAM, preload=True, control=CONTROL)
end(code == 0 and told["error"] == 0, f"exit code {code}, and the table is off by {told.get('error')}")
