"""What this machine's kernel has counted: its cores' time by kind, its traffic and its disks."""
import contextlib
import os
import time
from pathlib import Path

TICKS = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
SEEK_EVERY = 4


class Counters:
    """Times are in hundredths of a second, and traffic is in kB."""

    def __init__(self, program: str) -> None:
        self.name = f"({Path(program).name[:15]})"
        self.ticks_by_rank: dict[str, int] = {}
        self.ranks: list[str] = []
        self.readings = 0

    def read(self) -> dict[str, int]:
        ticks = Path("/proc/stat").read_text().split(maxsplit=9)[1:9]
        links = [line.split() for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
        links = [link for link in links if link[0] != "lo:"]
        disks = [line.split() for line in Path("/proc/diskstats").read_text().splitlines()]
        # A tunnel's bytes, or a partition's time, also count for the device under it.
        return {"time": round(100 * time.time()), **dict(zip(TICKS, map(int, ticks))),
                "ranks": self.ticks_of_ranks(),
                "received": max((int(link[1]) for link in links), default=0) // 1000,
                "sent": max((int(link[9]) for link in links), default=0) // 1000,
                "disk": max((int(disk[12]) for disk in disks), default=0) // 10}

    def ticks_of_ranks(self) -> int:
        """The user time of the program's processes, with that of those which have ended."""
        seeks = self.readings % SEEK_EVERY == 0
        self.readings += 1
        processes = list(filter(str.isdigit, os.listdir("/proc"))) if seeks else self.ranks
        self.ranks = []
        for process in processes:
            with contextlib.suppress(OSError):
                words = Path(f"/proc/{process}/stat").read_text().split()
                if words[1] == self.name:
                    self.ranks.append(process)
                    self.ticks_by_rank[process] = int(words[13])
        return sum(self.ticks_by_rank.values())
