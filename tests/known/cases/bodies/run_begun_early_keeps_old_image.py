"""Both runs are begun first. The forward loop runs and finishes, and then the other's body uses its last field. The forward run is extended.

The image must follow, or the start be refused. Control: the second run is begun after the forward loop.
"""
from _starts import *

PROGRAM = '''
NF=int(E("NF",N))
with sbx.exit_on_error(), open_run("f",NF,compress=CO) as f, open_run("b",N,compress="off") as b:
    w=Wave(f); v=Wave(b,at=(8,4,4)); img=np.zeros(box.extent); b.protect_image("i",img,GRID,box)
    if E("EARLY"): b.begin(**v.solver())
    f.begin(**w.solver())
    while f.step() or not f.audit(): fault(f.steps_done())
    if E("EARLY"): f.finish()
    else: b.begin(**v.solver())
    while b.step(): img+=w.u*v.u
    b.finish(); E("EARLY") or f.finish()
tell(img)
'''
check(PROGRAM, "EARLY=1|EARLY=1 NF=80", "|NF=80", may_refuse=True)
