"""An HDF5 file has a model of water over rock, bottom first, and no coordinates. Neither file says which end is the top.
Right: it is refused, or the water is on top. The control sets z_starts_at.
"""
import h5py
from _wave import *

with h5py.File("model.h5", "w") as file:
    file["vp"] = np.broadcast_to(np.where(np.arange(16) < 12, 3000.0, 1500.0), (24, 16, 16))
run_file(steps=5, model='{ file = "model.h5"%s }' % (', z_starts_at = "bottom"' * control))
code, said = wave()
code == 0 or verdict(code == 64 and not control, last(said))
top = np.load("out/slice.npy")[1, 0, 0]
verdict(top < 1501, f"exit code 0, with {top:.0f} m/s at the top")
