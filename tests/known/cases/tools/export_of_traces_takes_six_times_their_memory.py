"""sbx export writes the traces of a run, also at 100,000 receivers and 50,000 steps.

Those are 20 GB, and sbx-wave writes them in batches. An export must not hold several copies: here
it may take 1.5 times their size. The control exports the wave field.
"""
import os
import subprocess

from _jobs import CONTROL, SBX, Job, verdict, wave

RECEIVERS, STEPS = 5000, 2000


def peak(*words):
    process = subprocess.Popen([SBX, *words, "disk0", "disk1"], stdout=subprocess.DEVNULL)
    _, status, usage = os.wait4(process.pid, 0)
    assert status == 0
    return 1024 * usage.ru_maxrss


Job("mpirun", [0, 1], wave(receivers=RECEIVERS, steps=STEPS, dt_s=0.0013)).end(0)
item = [] if CONTROL else ["--item", "traces"]
times = {ending: round((peak("export", *item, "--out", "x" + ending) - peak("ls"))
                       / (4 * RECEIVERS * STEPS), 1)
         for ending in [".npy", ".h5"] + [".sgy"] * (not CONTROL)}
verdict(max(times.values()) < 1.5, f"peak memory, in sizes of the traces: {times}")
