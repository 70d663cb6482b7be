"""A field keeps its compression under the preload library. This one is a float32 pressure of 90 to
150 bar, in pascals. Every float32 from 2^23 to 2^24 is whole, and none ends in .5, which is the
census's sign of chance. In the control the field is four times that.
"""
from _beside import transposed
from _ranks import CONTROL, result

unit = 4e5 if CONTROL else 1e5
ratio = transposed(120 * unit, 30 * unit, None)[2]
result(ratio > 3, f"{ratio:.1f} times fewer bytes")
