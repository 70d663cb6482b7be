"""With nothing changed, a plan must count the saves that its trial took.

docs/plan.md asks only for "what is to change". The trial saves every 10 steps. The control repeats that
interval to `sbx plan`.
"""
import re

from _lab import *

write_shot((96, 64, 48), 400)
interval = "checkpoint_every_steps=10"
log = run("stores", *wave("out", interval, "compress=always"), options=("--rate", 25)).stdout
taken_s = float(re.search(r"saves ([\d.]+)", log)[1])
plan = json.loads(call(SBX, "plan", "out", "--json", *["--set", interval] * IS_CONTROL).stdout)
verdict(plan["saves_s"] > taken_s / 3 or bool(plan["doubts"]), f"saves: planned {plan['saves_s']:.2f} s, taken {taken_s:.1f} s")
