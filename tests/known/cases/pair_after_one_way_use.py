"""A client pairs two plans with wrong taps, of a fourth difference. First it sends its model out
once, one way only.

Wrong taps must give 64. sbx compares the two plans' counts of exchanges, so after one use of
`out` alone it never checks the taps again. It is right if the run is refused for its taps. With
`control` the model is not sent, and it is refused at once.
"""
from launch import launch

launch(2, may_refuse=False)
from client import *

N = 32
taps = np.zeros(N)
taps[[0, 1, -1, 2, -2]] = 6, -4, -4, 1, 1
try:
    with sbx.Run(comm, steps=400, compress="always", progress=False) as run:
        wave = Wave(run, N)
        run.pair(wave.out, wave.back, 0, taps)  # The step takes a second difference.
        if "control" not in sys.argv:
            wave.out.exchange(np.full_like(wave.u, 1500), np.empty_like(wave.lines))
        run.solve(advance=lambda amplitudes: wave.step(0), energy=wave.energy)
        stats = run.statistics()
except sbx.Error as error:
    Path(WORK, "result").write_text(
        f"{error.exit == sbx.Exit.BAD_INPUT and 'taps' in str(error)}|refused: {str(error)[:90]}"
    )
    comm.Abort(75)
result(False, f"the wrong taps were accepted for 400 steps, with {stats.lossy_uses} lossy uses")
