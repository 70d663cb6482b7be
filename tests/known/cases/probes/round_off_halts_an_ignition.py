#!/usr/bin/python3
"""At round-off, a mixture ignites after an induction time, so that its energy rises suddenly with no source.

Right: the job ends with 0, and takes no such rise for damage. Control: `compress = "off"`.
"""
from _job import CONTROL, end, start

PROGRAM = '''
with sbx.exit_on_error(), sbx.Run(comm, steps=900, compress=get("level"), progress=False, checkpoint_folder="out",
                                  checkpoint_every_steps=100) as run:
    box = slab(0)
    x, y, z = np.ogrid[tuple(slice(first, first + count) for first, count in zip(*box))]
    laplacian = run.plan_fft("f4", GRID, (1, 1, 1), box).plan_laplacian()
    heat = (1 + .01 * np.exp(-((x - 20)**2 + (y - 8)**2 + (z - 6)**2) / 9)).astype("f4")
    fuel, flow = np.ones_like(heat), np.zeros_like(heat)
    def advance(amplitudes):
        laplacian.apply(heat, flow)
        burnt = fuel * (1 - np.exp(-4e-5 * np.exp(np.minimum(12 * (1 - 1 / heat), 20))))
        fuel[...] -= burnt
        heat[...] += .02 * flow + 5 * burnt
    run.protect_field("heat", heat, GRID, box)
    run.protect_field("fuel", fuel, GRID, box)
    run.no_inputs()
    if get("level") == "off": run.no_test_steps()
    run.solve(advance=advance, energy=lambda: float(np.sum(np.square(heat, dtype=float) + np.square(fuel, dtype=float))))
'''
code, _, said = start(PROGRAM, grid=(48, 16, 16), level="off" if CONTROL else "round_off")
end(code == 0, f"exit code {code}" + (", for damage" if "damaged" in said else ""))
