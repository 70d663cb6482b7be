"""Two shots, each the manual's loop of windows. Both finish, and then the number of steps is raised.

Both must be extended, as on 0.5. Control: the same number of steps.
"""
from _starts import *

PROGRAM = '''
tot=np.zeros(box.extent); W=20
for s in range(2):
  with sbx.exit_on_error(), open_run(f"l{s}",N,compress=CO if s==0 else "off",checkpoint_every_steps=10) as long:
    w=Wave(long,at=(3+s,4,4)); img=np.zeros(box.extent); long.protect_image("i",img,GRID,box)
    first=long.begin(**w.solver())
    for k in range(max(first-1,0)//W,N//W):
        with open_run(f"w{s}_{k}",W,compress="off") as short:
            v=Wave(short,at=(k,3,3)); short.begin(**v.solver()); t=sbx.Turns(long,short)
            while t.next() and short.step():
                long.step(); img+=w.u*v.u; fault(long.steps_done(),f"{s}:")
            short.end_here(); short.finish()
    long.finish(); tot+=img; gave(long,s)
tell(tot)
'''
check(PROGRAM, "|N=80", "|")
