"""A body multiplies by an earlier run's last field. 0.5 finishes both, and after the upgrade the earlier run is extended.

The image must follow, or the start be refused. Needs SBX_05_PREFIX. Control: no upgrade.
"""
from _starts import *

PROGRAM = '''
import tempfile
NF=int(E("NF",N)); fo=dict(checkpoint_every_s=0) if E("NOSAVE") else {}
name=comm.bcast(f"f{os.getpid()}") if E("TMPF") else "f"
with sbx.exit_on_error(), open_run(name,NF,compress=CO,**fo) as f:
    w=Wave(f,c2=C2*(1+float(E("EPS",0))))
    src=w.sources
    if E("LATE"): w.sources=lambda n:[src(n)[0]+src(n-int(E("LATE")))[0]*(n>=int(E("LATE")))]
    if E("ES"):
        for n in range(f.restore(),NF): w.step(n); f.end_step()
        f.finish()
    else: f.solve(**w.solver())
with sbx.exit_on_error(), open_run("b",N,compress="off") as b:
    v=Wave(b,at=(8,4,4)); img=np.zeros(box.extent); b.protect_image("i",img,GRID,box)
    def body(n): img[...]+=w.u*v.u; fault(n)
    b.solve(**v.solver(after_step=body)); gave(b,"b")
tell(img)
'''
check(PROGRAM, "OLD=1|NF=80", "|NF=80", may_refuse=True)
