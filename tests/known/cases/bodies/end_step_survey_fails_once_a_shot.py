"""Four shots on end_step, each with its own image. The first is extended.

That must finish in one start, as on 0.5. Control: all are extended.
"""
from _starts import *

PROGRAM = '''
tot=np.zeros(box.extent)
for s in range(4):
  n_=int(E("N0",N)) if s==0 else N
  with sbx.exit_on_error(), open_run(f"a{s}",n_) as a:
    w=Wave(a,at=(3+s,4,4)); img=np.zeros(box.extent); a.protect_image("i",img,GRID,box)
    first=a.restore(); a.calibrate(w.step,w.energy,last_step=n_)
    for n in range(first,n_): w.step(n); img+=w.u**2; a.end_step()
    a.finish(); tot+=img
tell(tot)
'''
check(PROGRAM, "|N0=80", "|N=80")
