"""A shot with frames finishes on six machines while its archive is full. One frame's piece is then left only on the last machine, which is down
while a job opens that shot, and fails for the missing frame. The machine returns, and a job that skips the shot is stopped.
75 needs every frame in the archive. In the control no job opens the shot in between.
"""
from _site import *
from sbx import open as open_stored

small_disk("shared")()
assert set(Job(6, 6, 0, [*SHOTS, "shots=1"]).end()) == {0}
sh("rm shared/filler")
name = min(Path("stores/s5").rglob("*-step10-rank5.piece")).name
sh(f"find stores/s[0-4] -name {name} -delete")
if not CONTROL:
    sh("rm out/shot0/done")
    Job(6, 6, 0, [*SHOTS, "shots=1"], up=range(5), flags=["--wait", 15], environment={"SBX_HOLDER_WAIT_S": "1"}).end()
    sh("touch out/shot0/done")
codes = Job(6, 6, 0, [*SHOTS, "stops_in=1"]).end()
lost = []
for step in range(4, 41, 4):
    open_stored("stores", folder="out/shot0")["frames"].at(step)[:]
    try:
        open_stored("shared/shot0")["frames"].at(step)[:]
    except Exception:
        lost.append(step)
verdict(not lost or set(codes) == {70}, f"the stop gave {codes}; the stores have every frame, and the archive lacks {lost}")
