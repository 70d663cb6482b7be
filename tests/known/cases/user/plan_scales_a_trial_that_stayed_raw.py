"""A plan must be near the run, or have a note, if `auto` left only the short trial raw.

8 times the cells and 5 times the steps, over the same capped link. It compares the bytes of a step,
which do not depend on the host's load. The control's trial is at `always`.
"""
from _lab import *

write_shot((64, 48, 40), 60)
capped = "--rate", 25
run("trial-stores", *wave("trial", *["compress=always"] * IS_CONTROL), options=capped)
larger = "grid=[128,96,80]", "steps=300"
plan = json.loads(call(SBX, "plan", "trial", "--json", *(word for each in larger for word in ("--set", each))).stdout)
run("stores", *wave("out", *larger), options=capped)
summary = json.loads((work / "out/summary.json").read_text())
link_s = summary["bytes_sent"] / 300 / 3 / 25e6
verdict(plan["link_s"] < 8 * link_s or bool(plan["doubts"]),
        f"a step's bytes: planned {1e3 * plan['link_s']:.1f} ms, needed {1e3 * link_s:.1f}; the step: {1e3 * plan['step_s']:.1f} "
        f"for {1e3 * summary['step_s_p50']:.1f}; in all {plan['total_s']:.1f} s for {summary['wall_s']:.1f}; {len(plan['doubts'])} notes")
