"""One disk of four fails early in a run, and the saves go round it, as promised. But sbx had put
its only copy of that machine's initial state there. When the audit asks for a second pass, that
rank halts, and the job ends with 70. Right: it ends with 0. `control` leaves the disk alone.
"""
from launch import launch

launch(4, may_refuse=False)
from client import *

with sbx.exit_on_error(), sbx.Run(
    comm,
    steps=200,
    compress="always",
    checkpoint_folder=Path(WORK, "out"),
    checkpoint_every_steps=50,
    progress=False,
) as run:
    wave, store = Wave(run, N=64), Path(WORK, "out/store-m2")
    run.begin(wave.step, wave.energy)
    if comm.rank == 0 and "control" not in sys.argv:
        store.rename(Path(WORK, "dead"))
        store.touch()
    for bearable in 0, np.inf:  # The first pass is found too noisy.
        while run.step():
            pass
        if run.audit(bearable):
            break
    run.finish()
result(True, "the run ends with 0")
