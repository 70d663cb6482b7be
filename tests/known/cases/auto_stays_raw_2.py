"""The link is fast at first. Other work then crowds the cores for a while, and meanwhile the link
slows to 25 MB/s a rank for good. Once the cores are calm again, `auto` must find the slow link
and compress.
"""
from launch import launch

launch(2, limit_s=115)
from client import *
import time


def shot(crowded):
    if comm.rank == 0:
        subprocess.run("tc qdisc del dev lo root".split(), capture_output=True)
    comm.barrier()
    with sbx.exit_on_error(), sbx.Run(comm, steps=900, progress=False) as run:
        w = Wave(run, N=48)
        sent = []

        def after_step(n):
            if crowded and 100 <= n < 200:
                time.sleep(0.08)  # What the crowd does to this rank.
            if n == 170:
                slow_link()
            if n in (700, 900):
                stats = run.statistics()
                sent.append((stats.bytes_raw, stats.bytes_sent))

        run.solve(advance=w.step, energy=w.energy, after_step=after_step)
    return (sent[1][0] - sent[0][0]) / (sent[1][1] - sent[0][1])


calm, crowded = shot(False), shot(True)
result(
    crowded > 2, f"{crowded:.1f}x fewer bytes in the last 200 steps; with calm cores, {calm:.1f}x"
)
