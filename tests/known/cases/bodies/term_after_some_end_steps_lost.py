"""A slip: in every tenth step, the image gets its term after end_step. Saves fall on those steps, and the last step is none of them.

The job must be refused, or be right after a kill. Control: the term comes before end_step.
"""
from _starts import *

PROGRAM = '''
with sbx.exit_on_error(), open_run("a",N,checkpoint_every_steps=10) as run:
    w=Wave(run); img=np.zeros(box.extent); run.protect_image("i",img,GRID,box)
    first=run.restore(); run.calibrate(w.step,w.energy,last_step=N)
    for n in range(first,N):
        w.step(n)
        if n%10==9 and E("BEFORE"): img+=w.u**2
        run.end_step()
        if n%10==9 and not E("BEFORE"): img+=w.u**2
        time.sleep(.01); fault(n)
    run.finish()
tell(img)
'''
check(PROGRAM, "N=65 KILL=38|N=65", "BEFORE=1 N=65 KILL=38|BEFORE=1 N=65", may_refuse=True)
