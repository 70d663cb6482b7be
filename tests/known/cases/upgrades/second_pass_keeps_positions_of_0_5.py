"""A run of 0.5 that starts over from step 0 must lose 0.5's false event.

The log says that it has one "unless you start over". Needs SBX_05_PREFIX.
control: this release takes the first pass too.
"""
import numpy as np

import _lab as lab

SOURCE, RECEIVERS = [400, 320, 320], [[420, 320, 320], [460, 320, 320]]
lab.run_file(shots=None, receivers=None, free_surface=None, steps=170,
             sources=f"[{{ position_m = {SOURCE} }}]", receivers_m=RECEIVERS)
lab.expect(0, lab.job("out", "compress=always",
                      release=lab.NEW if lab.CONTROL else lab.V05))
log = lab.expect(0, lab.job("out", "compress=off"))
wanted = lab.analytic(0.002 * np.arange(1, 171), SOURCE, RECEIVERS, False)
error = lab.off(lab.gather("out"), wanted).max()
lab.verdict(error < 0.005, f"it started over: {'run starts over' in log}; "
            f"a trace is {error:.2%} from the analytic one")
