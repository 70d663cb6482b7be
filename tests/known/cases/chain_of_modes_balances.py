"""One mode feeds a second, and that a third, on a large sheet whose energy otherwise balances. The
field has none of them, and their error passes the tolerance. The verdict must fail.
"""
from starts import *

line = searched("twin_search", 82034, 1, "closed_chain", 6)
verdict(line["error"] <= 1, f"it ends {line['verdict']} at {line['error']:.2f} tolerances")
