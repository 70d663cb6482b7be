"""A shot is finished and archived. The shared disk is then put back from a backup that has neither its folder nor its archive. The next job takes
the next shot, and is stopped. It must not give 75 while only the stores have the first shot. In the control the folder is still there.
"""
from _site import *

assert call(*MPIRUN, "-n", 2, *SHOTS, "shots=1")[0] == 0
sh("rm -r shared/shot0" + ("" if CONTROL else " out/shot0"))
code = call(*MPIRUN, "-n", 2, *SHOTS, "first_shot=1", "stops_in=1")[0]
is_kept = code == 70 or archived_step("shared/shot0") == 40
verdict(is_kept, f"the stop gave {code}, and the first shot is {'kept' if is_kept else 'in no archive'}")
