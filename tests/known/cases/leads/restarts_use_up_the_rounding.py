"""`sbx-wave` saves every 60 steps, and a rank is killed after each save, 300 times. That is 17 hours at one failure in 210 s.

Restarts have 12% of the budget, and they add up in norm. So an even share is sqrt(0.12) x 1e-3 / 300 = 1.2e-6. The last checkpoint must be
allowed at least a tenth of that, or checkpoints stop shrinking. Control: 20 kills. It takes about four minutes.
"""
import signal
import time

from _common import CONTROL, PREFIX, Events, Job, os, ranks_of, verdict, work

KILLS = 20 if CONTROL else 300
(work / "run.toml").write_text("""grid = [64, 32, 32]
spacing_m = [10.0, 10.0, 10.0]
dt_s = 0.0006
steps = 50000
compress = "always"
checkpoint_every_steps = 60
model = { kind = "basin" }
sources = [{ position_m = [300.0, 200.0, 120.0], peak_hz = 25.0, delay_s = 0.052, amplitude = 1e9 }]
receivers_m = [[310.0, 210.0, 120.0]]
""")
events, job = Events(), Job(2, 2, 0, PREFIX / "bin/sbx-wave", work / "run.toml", "--out", work / "out")


def await_save():
    """Of the start that is now running."""
    del events.all[:]
    job.until(lambda: any(save["step"] > 0 for save in events.of("checkpoint_saved")))
    return events.of("checkpoint_saved")[-1]


first = last = await_save()
for kill in range(KILLS):
    for pid in ranks_of(job.nodes[kill % 2], "sbx-wave"):
        os.kill(pid, signal.SIGKILL)
    job.until(lambda: events.of("restored"))
    assert not job.ended()
    last = await_save()
job.kill(*job.nodes)
time.sleep(2)
allowed, even = (last["error_energy"] / last["energy"]) ** 0.5, 0.12 ** 0.5 * 1e-3 / KILLS
verdict(allowed > even / 10, f"the last save has an error of {allowed:.1e}, where an even share is {even:.1e}. It shrinks "
                             f"{last['bytes_raw'] / last['bytes']:.2f} times, and the first {first['bytes_raw'] / first['bytes']:.2f}")
