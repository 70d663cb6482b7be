"""A survey sums its shots into a stack that each shot's run protects as Bytes. It is stopped in the
second shot, the first is taken off the list, and the command is given again. The stack must be that
of the new list, or be refused. With `control` the second shot had finished.
"""
from starts import *

program = """
stack = np.zeros(1)
for shot in map(int, words[0].split()):
    w = 0 * u
    with sbx.exit_on_error(), open_run(f"shot{shot}") as run:
        run.protect_field("u", w, *where); protect_bytes(run, "stack", stack)
        def after_step(n):
            stack[0] += shot; time.sleep(0.005)
            if words[0] == "1 10" and shot == 10 and n == 5 and not control: stop()
        run.solve(**counter(w), after_step=after_step)
tell(int(stack[0]))
"""
first, _ = start(program, "1 10")
code, stack = start(program, "10")
verdict(
    first == (0 if control else 75) and (code == 64 or stack == "1000"),
    f"exit codes {first} and {code}; the stack is {stack}, and should be 1000",
)
