#!/usr/bin/python3
"""From step 150 of 200, a `validated` step sends its field in a unit four times as large. Its answers keep their bits.

Right: the run ends within its tolerance and gives no step up. Control: the unit never changes.
"""
from _job import CONTROL, end, start
from _medium import PROGRAM

code, told, _ = start(PROGRAM, held="both", validated=True, unit=0 if CONTROL else 150)
end(code == 0 and told["given_up"] == 0 and told["tolerances"] < 1, f"exit code {code}, {told}")
