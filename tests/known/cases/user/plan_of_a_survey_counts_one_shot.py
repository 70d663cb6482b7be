"""The "time to result" of a survey's run file must cover its shots, or say that it is for one.

See step 1 of "Prepare 1,000 machines" in docs/batch.md. The survey has 1,000 shots, and the control's one.
"""
from _lab import *


def plan(shots):
    write_survey(shots, (1024, 1024, 512), 20000)
    words = SBX, "plan", "run.toml", "--machines", 64, "--ranks", 256, "--link", 25
    return json.loads(call(*words, "--json").stdout)["sbx"]["total_s"], call(*words).stdout


shots = 1 if IS_CONTROL else 1000
(one_s, _), (all_s, text) = plan(1), plan(shots)
verdict(all_s > 0.5 * shots * one_s or "shot" in text, f"{shots} shots: {all_s:.0f} s; one shot: {one_s:.0f} s")
