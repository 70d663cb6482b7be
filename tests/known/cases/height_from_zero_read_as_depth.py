"""A netCDF-4 model's plain z is a height above its base, and so starts at 0. It must be read the
right way up, or be refused. With `control` z is a depth.
"""
from model_file import *

import h5py

z = np.arange(0.0, 3201, 200)
by_depth = 2000 + 0.8 * z
with h5py.File(work / "crust.nc", "w") as file:
    speeds = by_depth if "control" in sys.argv else by_depth[::-1]
    vp = file.create_dataset(
        "vp", data=np.broadcast_to(speeds[:, None, None], (17, 5, 6)), dtype="f4"
    )
    for axis, (name, at) in enumerate({"z": z, "y": z[:5], "x": z[:6]}.items()):
        file[name] = at
        file[name].make_scale(name)
        vp.dims[axis].attach_scale(file[name])
code, said, out = wave("out", (6, 5, 17), '{ file = "crust.nc" }', spacing=(200,) * 3)
error = 0 if code else abs(np.load(out / "slice.npy")[1] - by_depth).max()
print(f"exit {code}; largest error in the speeds, m/s: {error:.0f}")
sys.exit(0 if (error < 1 if code == 0 else "z_starts_at" in said) else 1)
