"""After its end a program recalls the last start's kept result, only to print how much it has changed. It then keeps the final
field under that name. Nothing kept is made from what was read, so an extension must pass, as in 0.5. Control: no recall."""
from _jobs import *

PROGRAM = '''
with sbx.exit_on_error(), open_run("run", int(words[0]), compress="off") as run:
    wave, old = Wave(run), np.zeros(box.extent)
    run.solve(**wave.solver())
    if "compare" in words:
        run.recall("final", old, GRID, box)
        print("change", comm.allreduce(np.abs(wave.u - old).max(), MPI.MAX))
    run.keep("final", wave.u, GRID, box)
'''
job = Job("job", PROGRAM)
assert job.start(40) == 0
code = job.start(60, "" if control else "compare")
verdict(code == 0, f"exit code {code}. {job.last_line()}")
