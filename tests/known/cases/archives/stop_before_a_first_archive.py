"""A shot was saved with no archive. The next job would give it one, but is stopped while it reads its model, which outlasts SBX_STOP_PATIENCE_S.
It must not give 75 while only the stores have that shot. In the control the patience outlasts the reading.
"""
from _site import *

assert Job(2, 2, 0, [*SHOTS, "shots=1", "archives=0"]).end() == [0, 0]
os.unlink("out/shot0/done")
job = Job(2, 2, 0, [*SHOTS, "reads_model=1"], environment={"SBX_STOP_PATIENCE_S": "100" if CONTROL else "1"})
job.until(Path("reading").exists)
code = max(job.stop())
is_kept = code == 70 or archived_step("shared/shot0") == 40
verdict(is_kept, f"the stop gave {code}, and the first shot is {'kept' if is_kept else 'in no archive'}")
