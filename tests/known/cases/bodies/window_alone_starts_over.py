"""As windows_after_extended_run_wrong, but only the windows have images, so only the last window doubts its steps.

Its image must stay right. Control: no extension.
"""
from _starts import *

PROGRAM = '''
W=20
with sbx.exit_on_error(), open_run("pre",int(E("NP",20)),compress="off") as p: p.solve(**Wave(p).solver())
with sbx.exit_on_error(), open_run("l",N,compress=CO,checkpoint_every_steps=5) as long:
    w=Wave(long); img=np.zeros(box.extent); E("NOIMG") or long.protect_image("i",img,GRID,box)
    first=long.begin(**w.solver())
    for k in range(max(first-1,0)//W,N//W):
        with open_run(f"w{k}",W,compress=E("WCO","off")) as short:
            v=Wave(short,at=(k,3,3)); own=np.zeros(box.extent); short.protect_image("own",own,GRID,box)
            short.begin(**v.solver()); t=sbx.Turns(long,short)
            while t.next() and short.step():
                long.step(); img+=w.u*v.u; own+=v.u*w.u; fault(long.steps_done())
            short.end_here(); short.finish()
    long.finish()
tell(own if E("NOIMG") else img)
'''
check(PROGRAM, "NOIMG=1|NOIMG=1 NP=30", "NOIMG=1|NOIMG=1")
