"""A lone receiver's error is a tenth of its limit, in a run of thousands of steps. Its audit should
take a small share of those.
"""
from starts import *

line = searched("long_run_search", 15, 1)
share = line["steps_taken"] / line["steps"] - 1
verdict(share < 0.5, f"it takes {share:.2f} test steps for each real one")
