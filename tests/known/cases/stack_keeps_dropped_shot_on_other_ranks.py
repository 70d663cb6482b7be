"""Shots with no fingerprints protect a stack as Bytes, and each result is added to it after that
shot's run. The survey is stopped in the third shot, and given again without the second, on other
ranks. The stack must lack that shot, or the start be refused. With `control` it has as many ranks.
"""
from starts import *

program = """
stack = np.zeros(1)
machine = comm.rank * 2 // comm.size
os.environ.update(SBX_MACHINE=f"m{machine}", SBX_STORE=f"stores/{machine}")
n = 4 // comm.size; where = (4, 8, 8), ((n * comm.rank, 0, 0), (n, 8, 8))
for shot in map(int, words[0].split()):
    w = np.zeros((n, 8, 8))
    with sbx.exit_on_error(), open_run(f"shot{shot}") as run:
        run.protect_field("u", w, *where); protect_bytes(run, "stack", stack)
        def after_step(n):
            time.sleep(0.002)
            if words[0] == "1 2 10" and shot == 10 and n == 5: stop()
        run.solve(**counter(w), after_step=after_step)
    stack += shot * 1.234567
tell(round(stack[0] / 1.234567))
"""
first, _ = start(program, "1 2 10", ranks=4)
code, stack = start(program, "1 10", ranks=4 if control else 2)
verdict(
    first == 75 and (code == 64 or stack == "11"),
    f"exit codes {first} and {code}; the stack is {stack}, and should be 11",
)
