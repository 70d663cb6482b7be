"""A stack's body uses the shots' last fields from memory, and a weight that it recalls from an unchanged run.

A shot is added, and the stack alone is extended. It must give a new job's image. Control: the weight comes from memory too.
"""
from _jobs import *

PROGRAM = '''
total, weight = np.zeros((2, *box.extent))
for shot in range(int(words[0])):
    with sbx.exit_on_error(), open_run(f"shot{shot}", 20, compress="off") as run:
        wave = Wave(run, at=(2 + 3 * shot, 4, 4))
        run.solve(**wave.solver())
    total += wave.u
with sbx.exit_on_error(), open_run("light", 15, compress="off") as light:
    lit = Wave(light)
    light.solve(**lit.solver(after_step=lambda n: n == 15 and light.keep("weight", lit.u, GRID, box)))
    with open_run("stack", int(words[1]), compress="off") as run:
        wave, image = Wave(run, at=(8, 4, 4)), np.zeros(box.extent)
        run.protect_image("image", image, GRID, box)
        light.recall("weight", weight, GRID, box) if words[2] == "recall" else np.copyto(weight, lit.u)
        run.solve(**wave.solver(after_step=lambda n: np.add(image, weight * total * wave.u**2, out=image)))
        tell(image.ravel())
'''
word = "memory" if control else "recall"
job = Job("grown", PROGRAM)
assert job.start(1, 30, word) == 0
judge(job, Job("new", PROGRAM), 2, 40, word)
