"""Searches for a long run whose audit ends early, though a trace is over its limit.

Usage: as for one_mode_search, whose sheets it takes through thousands of steps.

An early end rests on what the first steps of the noise show, and on the quiet bands of the real
trace. So the receiver reads the node that errs most together with an ordinary one, whose noise
hides the other's at first. Its tone is then set once to put the error just over the limit, where
the audit must fail. And it is set once far louder, where the audit may end early.
"""
import math
import sys
from random import Random
from typing import Any

import numpy as np

from tests.accuracy.one_mode_search import (FAMILIES, LIMIT, TONE, Sheet, log_uniform,
                                            search, solve)


def judge(seed: int) -> dict[str, Any]:
    draw, family = Random(seed), FAMILIES[seed % len(FAMILIES)]
    sheet = Sheet(draw, family)
    sheet.steps = round(log_uniform(draw, 1500, 8000))
    sheet.period = draw.uniform(20, 40)
    exact = sheet.exact()
    first, _, statistics = solve(sheet, None)
    line = {"seed": seed, "family": family, "steps": sheet.steps}
    if statistics.error_estimate == 0:
        return line | {"outcome": "never_lossy", "error": 0}

    errors = np.linalg.norm(first - exact, axis=0)
    receiver = np.zeros(sheet.shape)
    receiver.flat[np.argmax(errors)] = 1
    receiver.flat[draw.randrange(1, receiver.size)] += log_uniform(draw, 0.03, 3)
    error, size = (np.linalg.norm(np.tensordot(each, receiver)) for each in (first - exact, exact))
    aim = log_uniform(draw, 1.05, 2) if seed % 5 else log_uniform(draw, 0.003, 0.1)
    room = float((error / (aim * LIMIT))**2 - size**2)
    receiver[TONE] = math.sqrt(max(room, 0)) / np.linalg.norm(exact[:, TONE[0], TONE[1]])
    first, trace, statistics = solve(sheet, receiver)
    truth = np.tensordot(exact, receiver)
    before, after = (np.linalg.norm(each - truth) / np.linalg.norm(truth) / LIMIT
                     for each in (np.tensordot(first, receiver), trace))
    return line | {"outcome": "second_pass" if statistics.steps_given_up else "first_pass",
                   "aimed": bool(room > 0 and aim > 1), "first_error": before, "error": after,
                   "steps_taken": sheet.steps_taken}


if __name__ == "__main__":
    sys.exit(search(judge, *map(int, sys.argv[1:])))
