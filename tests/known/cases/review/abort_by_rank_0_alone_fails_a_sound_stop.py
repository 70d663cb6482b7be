"""Both teams stop and archive. Rank 0 alone calls MPI_Abort(75) two seconds later, while the others wait for that in a barrier.

Every run is archived, so the job must give 75, as 0.5 did. Control: every rank calls MPI_Abort."""
from _teams import *

began = time.monotonic()
stopped, _ = start("abort", "all" if control else "first", ranks=4, SBX_STOP_PATIENCE_S=10)
took = time.monotonic() - began
shutil.rmtree("stores")
code, said = start("on", ranks=4)
verdict(stopped == 75 and code == 0, f"the stop gave {stopped} after {took:.0f} s; after a wipe the job gives {code}, and team 1 {told(said)}")
