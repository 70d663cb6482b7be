"""A run with a complex FFT also protects a flattened image in space, which has the spectrum's size
and is never transformed. It must resume on 3 ranks after 4. With `control` the field has the FFT's
grid and box.
"""
from starts import *

PROGRAM = """
grid = 12, 12, 12
with sbx.exit_on_error(), open_run(compress="lossless", checkpoint_fingerprint="shot") as run:
    box = run.decompose(grid, "fft"); fft = run.plan_fft(complex, grid, (1, 1, 1), box)
    spectrum, field = np.zeros(fft.spectrum_shape, complex), np.zeros(box.extent, complex)
    flat = (1, 1, 12**3), ((0, 0, comm.rank * field.size), (1, 1, field.size))
    run.protect_field("field", *(field, grid, box) if control else (field.reshape(1, 1, -1), *flat))
    for n in range(run.restore(), int(words[0])):
        field += 1; fft.forward(0 * field, spectrum); run.end_step()
    run.finish()
tell(field.real.mean())
"""
assert start(PROGRAM, 10, ranks=4)[0] == 0
code, value = start(PROGRAM, 20, ranks=3)
verdict((code, value) == (0, "20.0"), f"the resume exits with {code}")
