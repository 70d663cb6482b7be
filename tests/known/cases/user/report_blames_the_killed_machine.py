"""After a lost machine, the report must give the ranks' real machines, and show the failure.

See docs/tutorial.md: the page shows "the failure that you caused". Node 1 of three is killed, and the
spare, node 3, takes over. The control kills none.
"""
import re

from _lab import *

write_shot((64, 48, 40), 1500)
run("stores", *wave("out", "compress=always", "checkpoint_every_steps=100"),
    options=("--spares", 1, *["--kill", 1] * (not IS_CONTROL)))
call(SBX, "report", "out", "--store", "stores")
page = re.search(r'id="data"[^>]*>(.*?)</script>', (work / "out/report.html").read_text(), re.S)[1]
listed = sorted(int(re.search(r"\d+$", str(rank["machine"]))[0]) for rank in json.loads(page)["slowest_ranks"])
real = [0, 1, 2] if IS_CONTROL else [0, 2, 3]
shows_failure = IS_CONTROL or "silent" in page or "run_halted" in page
verdict(listed == real and shows_failure,
        f"the page lists the machines {listed}, the ranks ran on {real}; the failure is {'shown' if shows_failure else 'not shown'}")
