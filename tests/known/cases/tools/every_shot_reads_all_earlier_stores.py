"""A survey takes shot after shot, and a shot's cost does not grow with those before it.

This counts how often the second shot's store is opened while 20 later shots are taken. A few looks
for the whole job are fine. The control takes one later shot.
"""
import contextlib
import ctypes
import os
import struct
from pathlib import Path

from _jobs import CONTROL, Job, verdict, wave

IN_OPEN, IN_CLOSE = 0x20, 0x18


def opens(shots):
    libc = ctypes.CDLL(None)
    watch = libc.inotify_init1(os.O_NONBLOCK)
    folder = next(Path("disk0/store/runs").glob("shot_0002*/checkpoints/*"))
    libc.inotify_add_watch(watch, bytes(folder), IN_OPEN | IN_CLOSE)
    Job("mpirun", [0, 1], wave(shots=shots, steps=4)).end(0)
    events, count = b"", 0
    with contextlib.suppress(BlockingIOError):
        while True:
            events += os.read(watch, 1 << 20)
    while events:
        _, mask, _, length = struct.unpack_from("iIII", events)
        count += bool(mask & IN_OPEN)
        events = events[16 + length:]
    return count


Job("mpirun", [0, 1], wave(shots=4, steps=4)).end(0)
one, many = opens(5), opens(6 if CONTROL else 25)
verdict(many <= 3 * one, f"a finished shot's files were opened {one} times in a job of one shot, "
        f"and {many} times in one of {1 if CONTROL else 20}")
