"""A Python program makes a plan for each of 5,000 exchanges, and drops it. It must end with 0.
With `control` it keeps one plan.
"""
from starts import *

PROGRAM = """
rows, columns = ((4 * comm.rank, 0, 0), (4, 8, 8)), ((0, 4 * comm.rank, 0), (8, 4, 8))
source, target = np.ones(rows[1]), np.zeros(columns[1])
with sbx.exit_on_error(), sbx.Run(comm, steps=1, compress="off", progress=False) as run:
    for n in range(5000):
        if n == 0 or not control: plan = run.plan_transpose(u.dtype, rows, columns)
        plan.exchange(source, target)
        if n % 100 == 99: tell(n + 1)
"""
code, count = start(PROGRAM)
verdict(code == 0, f"exit {code} after {count} or more exchanges")
