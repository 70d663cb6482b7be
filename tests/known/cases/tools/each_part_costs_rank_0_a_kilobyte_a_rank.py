"""Memory stays near a raw run's, also at 4,096 ranks with many frames.

Every save or large frame adds a part to a series. This takes how much more rank 0 grows than the
rest, for each piece. 500 parts of 4,096 ranks may cost it 512 MB, its whole state, which is 250
bytes a piece. The control saves as often, with no series.
"""
import re
from pathlib import Path
from statistics import median

from _jobs import CONTROL, WORK, Job, family, verdict, wave

RANKS, FIRST, LAST = 18, 20, 150


def excess_after(saves):
    log = Path("disk0/store/events.jsonl")
    job.until(lambda: log.exists() and log.read_text().count('"checkpoint_saved"') >= saves)
    held = {}
    for pid in family(job.processes[0].pid)[1:]:
        rank = re.search(rb"OMPI_COMM_WORLD_RANK=(\d+)", Path(f"/proc/{pid}/environ").read_bytes())
        status = Path(f"/proc/{pid}/status").read_text()
        held[int(rank[1])] = 1024 * int(re.search(r"RssAnon:\s*(\d+)", status)[1])
    return held[0] - median(held.values())


series = {} if CONTROL else {"snapshot_every_steps": 1, "snapshot_bound": 1e-3}
job = Job("mpirun", [0, 1, 2] * (RANKS // 3),
          wave(side=18, steps=1000, checkpoint_every_steps=1, archive=WORK / "archive", **series))
first = excess_after(FIRST)
each = (excess_after(LAST) - first) / (LAST - FIRST) / RANKS
job.kill()
verdict(each < 250, f"rank 0 grew by {each:.0f} bytes a piece, which is "
        f"{each * 500 * 4096 / 1e9:.1f} GB for 500 parts of 4,096 ranks")
