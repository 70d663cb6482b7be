"""A Python program runs sbx on a thread of its own, and passes `interior.ravel()`, a copy, as the
target of an exchange. The call must be refused, or fill the array. With `control` it runs on the
main thread.
"""
from starts import *

PROGRAM = """
from concurrent.futures import ThreadPoolExecutor
def main():
    rows, columns = ((4 * comm.rank, 0, 0), (4, 8, 8)), ((0, 4 * comm.rank, 0), (8, 4, 8))
    with sbx.Run(comm, steps=1, compress="lossless", progress=False) as run:
        plan, interior = run.plan_transpose(u.dtype, rows, columns), np.zeros((10, 6, 10))[1:-1, 1:-1, 1:-1]
        try: plan.exchange(np.ones(rows[1]), interior.ravel())
        except (sbx.Error, ValueError): tell("refused")
        else: tell("filled" if interior.all() else "dropped")
main() if control else ThreadPoolExecutor().submit(main).result()
"""
code, outcome = start(PROGRAM)
verdict(outcome in ("refused", "filled"), f"exit {code}; the output was {outcome}")
