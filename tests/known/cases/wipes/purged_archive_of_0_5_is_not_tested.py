"""Release 0.5 (SBX_05_PREFIX) finishes and archives a shot, and a purge takes one piece. After the upgrade, a stop must mend that or give 70.
In the control the shot was never archived, as its archive was full.
"""
from _site import *

fill = small_disk("archive")
if CONTROL:
    fill()
survey(1, 600)
settings = "archive=archive", "positions=nearest"
assert Job(2, 2, 0, wave("compress=off", "checkpoint_every_steps=100", *settings, file="survey.toml", prefix=OLD), prefix=OLD).end() == [0, 0]
(Path("archive/filler") if CONTROL else next(Path("archive").rglob("*step600*.piece"))).unlink()
survey(25, 600)
codes = stop_in_shot(next_job(*settings), 102)
step = archived_step("archive/shot_0101")
verdict(step == 600 or codes == [70, 70], f"the stop gave {codes}; shot 101's archive: {step}")
