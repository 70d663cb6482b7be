"""A spectrum is protected as a plain field with the FFT's own grid and boxes, and is only summed
into. It is resumed on 3 ranks after 4. That must be right, or refused. With `control` the ranks
stay.
"""
from starts import *

PROGRAM = """
grid = 12, 12, 12
whole = np.random.default_rng(1).normal(size=grid) + 0j
with sbx.exit_on_error(), open_run(compress="lossless", checkpoint_fingerprint="shot") as run:
    box = run.decompose(grid, "fft"); fft = run.plan_fft(complex, grid, (1, 1, 1), box)
    modes = np.ix_(*map(fft.indices, range(3)))
    spectrum, field = np.zeros(fft.spectrum_shape, complex), np.zeros(box.extent, complex)
    run.protect_field("spectrum", spectrum.reshape(box.extent), grid, box)
    for n in range(run.restore(), int(words[0])):
        spectrum += whole[modes]; fft.forward(field, np.zeros_like(spectrum)); run.end_step()
    run.finish()
tell(comm.allreduce(int(np.allclose(spectrum, int(words[0]) * whole[modes]))) == comm.size)
"""
assert start(PROGRAM, 10, ranks=4) == (0, "True")
code, is_right = start(PROGRAM, 20, ranks=4 if control else 3)
verdict(code == 64 or is_right == "True", f"exit {code}; the spectrum is right: {is_right}")
