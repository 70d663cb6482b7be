"""A sound solver with a jump of its own finishes. One that adds a random amount to one cell looks like a flip in each try.

A tracer drifts on two machines, and in step 250 the solver releases more into one cell. In the control the amount is fixed.
"""
import json
import sys
from pathlib import Path

from _drift import CONTROL, Job, verdict, work

words = dict(grid=(96, 8, 8), steps=400, options=dict(compress="round_off", checkpoint_every_steps=100), releases=[(250, 70, 10)], scatter=0 if CONTROL else 0.3)
code = Job(2, 2, 0, sys.executable, Path(__file__).with_name("_release_client.py"), work / "out", json.dumps(words)).end()
verdict(code == 0, f"exit code {code}")
