"""A held loop stores the initial field as frame 0. Each body reads the frame before, appends its own and erases the old one.

A second pass must have frame 0 again (series.md: it "keeps the frames that you appended before the first step"), and give
an exact run's image. Control: the body erases nothing.
"""
from _jobs import *

PROGRAM = '''
with sbx.exit_on_error(), open_run("a", 40, compress=os.environ["CO"]) as run:
    w = Wave(run); w.u += w.shape
    image = np.zeros(box.extent); run.protect_image("image", image, GRID, box)
    s = sbx.Series(run, "s", np.float64, GRID, box)
    if run.begin(**w.solver()) == 0: s.append(0, w.u)
    while True:
        while run.step():
            n = run.steps_done()
            image += (w.u - s.read(n - 1))**2
            s.append(n, w.u)
            if words[0] == "erase": s.erase(n - 1, n - 1)
            if n == 25 and os.environ["CO"] == "always": stop()
        if run.audit(): break
    run.finish()
    tell(image)
'''
word = "keep" if control else "erase"
whole, broken = Job("unbroken", PROGRAM), Job("broken", PROGRAM)
assert whole.start(word, CO="off") == 0
assert broken.start(word, CO="always") == 75
codes = [broken.start(word, CO="off")]
if codes[0] != 0:
    line = broken.last_line()
    codes.append(broken.start(word, CO="off"))
    verdict(False, f"the second pass, and the same command again, give {codes}: {line}")
wrong = error(broken.told(), whole.told())
verdict(wrong < 1e-12, f"the image is off by {wrong:.2g}")
