"""A sound job on sound machines ends with 0.
The nodes' output goes through pipes to one reader, as under pdsh or ssh, and that reader goes away. The nodes ignore that.
But the next progress line kills rank 0, on one machine after another, and the job ends with 141. With `control`, the reader stays."""
from _rig import *

program = shot(20000, 'compress = "off"\ncheckpoint_every_steps = 500')
members = on_loopback(4)
reader = subprocess.Popen(["cat"], stdin=subprocess.PIPE, stdout=subprocess.DEVNULL)
atexit.register(reader.kill)
nodes = [start(node(i, members, program, 3, "--spares 1"), stdout=reader.stdin, stderr=open("log", "a")) for i in range(4)]
assert until(lambda: events("checkpoint_saved") > 0, 90), text()
if not CONTROL:
    reader.kill()
ends = codes(nodes, 150)
verdict(ends == [0] * 4 and Path("out/summary.json").exists(), f"exit codes {ends}: {last_line()}")
