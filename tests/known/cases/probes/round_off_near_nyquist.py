#!/usr/bin/python3
"""At round-off, a Laplacian by `Fft` is taken of a field that lies almost wholly at Nyquist's wavenumber.

Right: its error is within twice that of the uncompressed FFT. Control: a field of longer waves.
"""
from _job import CONTROL, end, start

PROGRAM = '''
k2 = sum(k * k for k in np.ix_(*(2 * np.pi * np.fft.fftfreq(n) for n in GRID)))
field = np.fft.ifftn(np.fft.fftn(np.random.default_rng(1).normal(size=GRID)) * (k2 < 4)).real
if get("nyquist"): field = 1e-3 * field + (-1.) ** np.indices(GRID).sum(0)
field, box, errors = field.astype("f4"), slab(0), {}
own = tuple(slice(first, first + count) for first, count in zip(*box))
right = np.fft.ifftn(-k2 * np.fft.fftn(field.astype(float))).real[own]
del os.environ["SBX_STORE"]
for level in "off", "round_off":
    with sbx.Run(comm, steps=50000, compress=level, progress=False) as run:
        laplacian, result = run.plan_fft("f4", GRID, (1, 1, 1), box).plan_laplacian(), np.zeros(box.extent, "f4")
        run.no_test_steps()
        run.no_inputs()
        run.solve(lambda n: laplacian.apply(np.ascontiguousarray(field[own]), result), last_step=3)
    errors[level] = comm.allreduce(np.sum((result - right) ** 2)) ** .5
tell(times=errors["round_off"] / errors["off"])
'''
code, told, _ = start(PROGRAM, grid=(64, 48, 16), nyquist=not CONTROL)
end(code == 0 and told["times"] <= 2, f"exit code {code}, with {told.get('times', 0):.1f} times the FFT's error")
