"""A shot finishes on two machines while its archive's disk is full. The next job, under mpirun on two others, takes the next shot and is stopped.
It must not give 75 while a wipe of all four would lose the first shot. In the control it runs on the same two.
"""
from _site import *

small_disk("shared")()
assert call(*MPIRUN, "-n", 2, *SHOTS, "shots=1", SBX_HOLDER_WAIT_S="0.1")[0] == 0
os.unlink("shared/filler")
code = call(*MPIRUN, "-n", 2, *SHOTS, "stops_in=1", f"first_machine={0 if CONTROL else 2}")[0]
is_kept = code == 70 or archived_step("shared/shot0") == 40
verdict(is_kept, f"the stop gave {code}, and the first shot is {'kept' if is_kept else 'in no archive'}")
