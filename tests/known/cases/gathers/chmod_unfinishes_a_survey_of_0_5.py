"""Release 0.5 finished a survey with checkpoints off. This release skips its shots, and renews their receipts. Then comes `chmod -R g+w`.
Needs SBX_05_PREFIX, an install of 0.5.

Right: the shots are still skipped. The control has no chmod.
"""
from _survey import *

table("shots.csv", "shot,x_m,y_m,z_m", [(1, 300, 320, 8), (2, 325, 320, 8)])
table("receivers.csv", "x_m,y_m,z_m", [(500, 320, 12)])
run_file(checkpoint_every_s=0)
assert survey(old=True)[0] == 0 and survey()[0] == 0
CONTROL or subprocess.run(["chmod", "-R", "g+w", work / "out"], check=True)
assert survey()[0] == 0
again = sum(not shot["skipped"] for shot in json.loads((work / "out/survey.json").read_text())["shots"])
verdict(again == 0, f"{again} of 2 finished shots were taken again")
