"""The link has 25 MB/s a rank throughout. Other work crowds the cores while a shot makes its plans
and takes its first 9 steps, and is then gone. Every shot must compress, as it does with no such
work. The misreading is a matter of chance, so shots are taken for up to 90 s.
"""
from launch import launch

launch(2, limit_s=115)
from client import *
import time

os.sched_setaffinity(0, [sorted(os.sched_getaffinity(0))[comm.rank]])
crowd = [
    subprocess.Popen(["timeout", "115", "sh", "-c", "while :; do :; done"], process_group=0)
    for _ in range(4)
]


def tell(number):
    for each in crowd:
        os.killpg(each.pid, number)
    comm.barrier()


def shot(crowded):
    busy = lambda on: tell(signal.SIGCONT if on and crowded else signal.SIGSTOP)
    with sbx.exit_on_error(), sbx.Run(comm, steps=50_000, progress=False) as run:
        busy(True)
        w = Wave(run)
        busy(False)
        times = []

        def after_step(n):
            n == 9 and busy(False)
            times.append(time.monotonic())

        run.solve(
            advance=w.step,
            energy=w.energy,
            before_steps=lambda n: busy(True),
            after_step=after_step,
            last_step=600,
        )
        stats = run.statistics()
    return stats.bytes_raw / stats.bytes_sent, 1e3 * (times[-1] - times[-101]) / 100


try:
    tell(signal.SIGSTOP)
    slow_link()
    calm, shots, end = shot(False), [], time.monotonic() + 90
    while comm.bcast(time.monotonic() < end and all(ratio > 1.5 for ratio, _ in shots)):
        shots.append(shot(True))
finally:
    tell(signal.SIGKILL)
ratio, ms = min(shots)
result(
    ratio > 1.5,
    f"the worst of {len(shots)} shots sent {ratio:.1f}x fewer bytes and ended at {ms:.1f} ms a step; with calm cores, {calm[0]:.1f}x and {calm[1]:.1f} ms",
)
