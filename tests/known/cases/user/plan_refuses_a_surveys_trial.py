"""`sbx plan OUT` must take a finished trial of a survey, or give advice that works.

See the two commands in docs/plan.md. The control's trial is a single shot.
"""
from _lab import *

write_shot((48, 32, 40), 300) if IS_CONTROL else write_survey(2)
run("stores", *wave("out", "compress=always"))
tries = [["out"], ["out/shot_0001"], ["stores"], ["stores", "--folder", "shot_0001"]]
for words in tries:
    done = call(SBX, "plan", *words, "--set", "steps=900", must_pass=False)
    print("sbx plan", *words, "->", done.returncode, done.stdout.splitlines()[0])
    if done.returncode == 0:
        verdict(True, f"sbx plan {' '.join(words)} works")
verdict(False, f"all {len(tries)} forms are refused, also the --folder that the third one asks for")
