"""Three shots with fingerprints protect a stack as Bytes. It begins at 1000, and each result is added
to it after that shot's run. The survey is given again without the second shot. The stack must lack that
shot, or the start be refused. With `control` the shots have no fingerprints.
"""
from starts import *

program = """
stack = np.full(1, 1000.0)
for shot in map(int, words[0].split()):
    w = 0 * u
    with sbx.exit_on_error(), open_run(f"shot{shot}", checkpoint_fingerprint=f"{shot}" * (not control)) as run:
        run.protect_field("u", w, *where); protect_bytes(run, "stack", stack)
        run.solve(**counter(w))
    stack += shot
tell(int(stack[0]))
"""
start(program, "1 10 100")
code, stack = start(program, "1 100")
verdict(code == 64 or stack == "1101", f"exit {code}; the stack is {stack}, and should be 1101")
