"""Twenty shots start from a state that is not zero, and each ends with 0 and one checkpoint. Many
leave a raw copy of their initial state in the stores, for good. Right: a finished shot's stores
hold little but its checkpoints. `control` starts from rest.
"""
from launch import launch

launch(2, may_refuse=False)
from client import *
import json

for shot in range(20):
    with sbx.exit_on_error(), sbx.Run(
        comm,
        steps=20,
        checkpoint_folder=Path(WORK, f"shot{shot}"),
        checkpoint_fingerprint=f"{shot}",
        progress=False,
    ) as run:
        wave = Wave(run, N=64)
        pulse = wave.u.copy()
        if "control" in sys.argv:
            wave.u[...] = wave.v[...] = 0

        def advance(amplitudes):
            wave.step(0)
            wave.v += amplitudes[0] * pulse

        run.solve(sources=lambda n: [float(n == 0)], advance=advance, energy=wave.energy)
comm.barrier()
saved = sum(
    2 * json.loads(line)["bytes"]
    for log in Path(WORK).glob("*/store-m0/events.jsonl")
    for line in log.read_text().splitlines()
    if "checkpoint_saved" in line
)
extra = (
    sum(file.stat().st_size for file in Path(WORK).glob("*/store-*/**/*") if file.is_file()) - saved
)
result(extra < 1e6, f"the stores hold {extra / 1e6:.1f} MB beside their checkpoints")
