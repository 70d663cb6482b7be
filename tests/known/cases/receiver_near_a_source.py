"""Under `positions = "nearest"`, receivers in line with a source have a false event at the time of the shot. All lie on
grid points, so none is moved. With `control` the positions are "exact".
"""
import os, subprocess, sys, tempfile
from pathlib import Path
import numpy as np
scratch = tempfile.TemporaryDirectory()
os.chdir(scratch.name)


def ricker(t):
    q = (np.pi * 12 * t) ** 2
    return (1 - 2 * q) * np.exp(-q)


def wave(text, shot, receivers):
    Path("run.toml").write_text('spacing_m = [20.0, 20.0, 20.0]\nmodel = { kind = "uniform", speed_m_per_s = 2000 }\ncompress = "off"\n'
                                'checkpoint_copies = 1\nshots = { file = "s.csv" }\nreceivers = { file = "r.csv" }\n' + text)
    Path("s.csv").write_text("shot,x_m,y_m,z_m\n1,%g,%g,%g\n" % shot)
    Path("r.csv").write_text("x_m,y_m,z_m\n" + "".join("%g,%g,%g\n" % place for place in receivers))
    return subprocess.run([*"mpirun --allow-run-as-root --bind-to none -n 1".split(), os.environ["SBX_PREFIX"] + "/bin/sbx-wave", "run.toml", "--out", "out"],
                          stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)


positions = "exact" if "control" in sys.argv else "nearest"
shot = (800, 640, 200)
receivers = [(800 + offset, 640, 200) for offset in (100, 120, 140)]
wave(f'positions = "{positions}"\n' "grid = [96, 80, 48]\ndt_s = 0.0005\nsteps = 800\nfree_surface = true\nwavelet = { peak_hz = 12, delay_s = 0.1, amplitude = 1e9 }", shot, receivers).check_returncode()
t, errors = np.arange(1, 801) * .0005, []
for place, trace in zip(receivers, np.load("out/shot_0001/traces.npy").T):
    direct, ghost = (1e9 * ricker(t - .1 - d / 2000) / (4 * np.pi * 4e6 * d) for d in (np.linalg.norm(np.subtract(place, (*shot[:2], z))) for z in (200, -200)))
    errors.append(np.linalg.norm(trace - direct + ghost) / np.linalg.norm(direct - ghost))
    print(place, f"{errors[-1]:.2%} off, most at {t[abs(trace - direct + ghost).argmax()]:.3f} s; the wave's peak is at {t[direct.argmax()]:.3f} s")
sys.exit(bool(max(errors) > .004))
