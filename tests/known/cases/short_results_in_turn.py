"""Two lossy runs in turn finish at step 40 of a budget of 100. They are given more steps and
`compress = "off"`, and are dropped on the way. Their results must still be in the stores.
With `control` the first start uses its whole budget.
"""
from starts import *

PROGRAM = """
last, drop = int(words[1]), int(words[2])
budget = last if control else 100
with sbx.exit_on_error():
    runs = [open_run(name, budget, compress=words[0], checkpoint_every_steps=10) for name in "ab"]
    for run, w in zip(runs, (u, v)):
        w += np.random.default_rng(comm.rank).normal(size=w.shape)
        run.protect_field("u", w, *where, norm="energy", weights=np.ones(1))
        run.begin(**counter(w), last_step=last)
    a, b = runs
    while a.steps_done() != drop and (a.step() & b.step() or not a.audit()):
        time.sleep(0.01)
    if drop < 0:
        b.finish()
        a.finish()
    del a, b, run, runs
"""
for drop in 21, -1:
    assert start(PROGRAM, "always", 40, drop)[0] == 0
result = exported("a")
assert start(PROGRAM, "off", 100, 75)[0] == 0
verdict((exported("a") == result).all(), "the export must be the finished result")
