"""`sbx-wave` rings a closed box of water with a 5 Hz shot, for 2,000 steps on two machines under `compress = always`.

docs/exchange-codec.md: the encoder holds each block's rms error "to 2e-4 of the field's rms, also in a short run and
while the field fades". Here the rms dips whenever the box's lowest modes pass through zero. `SBX_HISTORY` gives the
values as sent and delivered. The control has a 30 Hz shot, whose many modes keep the rms steady.
"""
import sys
import tempfile
from pathlib import Path

from _ranks import CONTROL
from _wave import chunks, np, run

GRID, STEPS, CAP, HZ = (32, 16, 16), 2000, 2e-4, 30.0 if CONTROL else 5.0
with tempfile.TemporaryDirectory() as work:
    np.save(f"{work}/vp.npy", np.full(GRID, 1500, np.float32))
    Path(work, "run.toml").write_text(f"""grid = {list(GRID)}
spacing_m = [10.0, 10.0, 10.0]
dt_s = 0.0022
steps = {STEPS}
compress = "always"
model = {{ file = "vp.npy" }}
sources = [{{ position_m = [160.0, 80.0, 80.0], peak_hz = {HZ}, delay_s = {1.5 / HZ}, amplitude = 1e9 }}]
receivers_m = []
""")
    run(work, "out", 2, SBX_HISTORY=f"{work}/history", SBX_HISTORY_VALUES="1")
    exchanges = {}
    for chunk in chunks(f"{work}/history"):
        # These come long after the source has ended, and before the verdict.
        if chunk["extent"][0] == GRID[0] // 2 and 1000 <= chunk["sequence"] < 2000:
            exchanges.setdefault(chunk["sequence"], []).append(chunk)
rms = {n: np.mean(np.concatenate([c["values"] for c in all_]) ** 2) ** 0.5 for n, all_ in exchanges.items()}
shares = {n: max(c["error"] for c in all_) / rms[n] for n, all_ in exchanges.items() if rms[n] > 0}
worst = max(shares, key=shares.get)
for n in range(worst - 6, worst + 4):
    if n in shares:
        print(f"exchange {n}: rms {rms[n]:.3g}, error {shares[n]:.1e} of it")
over = sum(share > 1.02 * CAP for share in shares.values())
print(f"{over} of {len(shares)} exchanges pass the cap; the worst block errs by {shares[worst]:.2e} of the field's rms")
sys.exit(bool(over))
