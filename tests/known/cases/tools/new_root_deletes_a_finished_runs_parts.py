"""No part that a list names is deleted, on local disks too. A run finishes on three machines,
each with its own --out. The same command comes again, with the machines in another order.
Every list on every disk must still find its parts. In the control the order stays.
"""
from pathlib import Path

from _jobs import CONTROL, Job, verdict
from _parts import missing, shot

Job("mpirun", [0, 1, 2], shot(out="local/out")).end(0)
Job("mpirun", [0, 1, 2] if CONTROL else [1, 2, 0], shot(out="local/out")).end(0)
outs = list(Path().glob("disk*/out"))
lists = [file for out in outs for file in out.rglob("state_*.json")]
print(*sorted(file for out in outs for file in out.rglob("s[tu][am]*")), sep="\n")
lost, named = missing(lists, *outs, *(out / "superseded" for out in outs))
verdict(lost == 0 < named, f"{lost} of the {named} listed parts are gone")
