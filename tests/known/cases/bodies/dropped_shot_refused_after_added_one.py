"""images.md lets a survey drop shots if each begins with zeros. One start adds a shot, and the next drops another.

Both must go on, as on 0.5. Control: the first start has all three shots.
"""
from _starts import *

PROGRAM = '''
tot=np.zeros(box.extent); L=int(E("L",N))
for s in E("S","123"):
  with sbx.exit_on_error(), open_run(f"f{s}",N,compress=CO if s=="1" else "off") as f:
    w=Wave(f,at=(int(s),4,4)); fr=sbx.Series(f,"fr",np.float64,GRID,box); f.output_steps(every=10)
    f.solve(**w.solver(after_step=lambda n:(fr.append(n,w.u if E("OWN") else w.u.copy()),fault(n,f"f{s}:")),last_step=L))
    with open_run(f"b{s}",N,compress="off",checkpoint_every_steps=10) as b:
        v=Wave(b,at=(8,4,4)); img=np.zeros(box.extent); b.protect_image("i",img,GRID,box); b.output_steps(every=10)
        if E("IND"): b.independent()
        def body(n):
            img[...]+=fr.read(n)*v.u
            if E("ER"): fr.erase(n,n)
            fault(n,f"b{s}:")
        b.solve(**v.solver(after_step=body,last_step=L)); gave(b,f"b{s}"); gave(f,f"f{s}")
    if E("ERA"): fr.erase()
    tot+=img
tell(tot)
'''
check(PROGRAM, "S=23|S=123|S=13", "S=123|S=13")
