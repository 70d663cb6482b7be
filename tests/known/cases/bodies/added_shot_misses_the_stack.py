"""A last stage's body uses the sum of all shots' fields. A shot is added, and the command is given again.

The stage must start over or be refused. A dropped shot fails in the same way. Control: the same shots.
"""
from _starts import *

PROGRAM = '''
tot=np.zeros(box.extent)
for s in E("S"):
  with sbx.exit_on_error(), open_run("f"+s,20,compress=CO) as f:
    w=Wave(f,at=(int(s),4,4)); f.solve(**w.solver()); tot+=w.u
with sbx.exit_on_error(), open_run("b",N,compress="off") as b:
    v=Wave(b,at=(8,4,4)); img=np.zeros(box.extent); b.protect_image("i",img,GRID,box)
    def body(n): img[...]+=tot*v.u; fault(n)
    b.solve(**v.solver(after_step=body)); gave(b,"b")
tell(img)
'''
check(PROGRAM, "S=12|S=123", "S=12|S=12", may_refuse=True)
