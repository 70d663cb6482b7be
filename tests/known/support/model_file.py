"""What the cases on model files share: one short run of sbx-wave, and a SEG-Y writer.
"""
import struct
import subprocess
import sys  # noqa: F401
import tempfile
from pathlib import Path

import numpy as np

from launch import WAVE

scratch = tempfile.TemporaryDirectory()
work = Path(scratch.name)


def wave(name, grid, model, spacing=(20, 20, 20), dt=5e-4, steps=1, source=(0, 0, 0), more=""):
    """Gives the exit code, the messages in lower case, and the output folder."""
    (work / "run.toml").write_text(
        f"grid = {list(grid)}\nspacing_m = {list(spacing)}\ndt_s = {dt}\nsteps = {steps}\n"
        f"checkpoint_copies = 1\nmodel = {model}\n{more}\nsources = [{{ position_m = "
        f"{list(source)}, peak_hz = 10, delay_s = 0.15, amplitude = 1e9 }}]\n"
    )
    done = subprocess.run(
        [WAVE, "run.toml", "--out", name], cwd=work, capture_output=True, text=True
    )
    said = done.stdout + done.stderr
    print(f"{name}: exit {done.returncode}: {said.splitlines()[0]}")
    return done.returncode, said.lower(), work / name


def write_segy(name, traces, binary=None, trace_fields=lambda t: {}, after_header=b""):
    """Big-endian IEEE samples. Fields are {first byte: value}: 2 bytes in the file's header, 4 in a trace's."""
    data = bytearray(b"\x40" * 3200 + bytes(400))
    for byte, value in (
        {3217: 20000, 3221: len(traces[0]), 3225: 5, 3255: 1} | (binary or {})
    ).items():
        struct.pack_into(">H", data, byte - 1, value)
    for t, samples in enumerate(traces):
        header = bytearray(240)
        struct.pack_into(">H", header, 114, len(samples))
        for byte, value in trace_fields(t).items():
            struct.pack_into(">i", header, byte - 1, value)
        data += header + after_header + np.asarray(samples, ">f4").tobytes()
    (work / name).write_bytes(data)
    return f'{{ file = "{name}" }}'
