"""A survey skips its finished shots, and a start does not read all their files.

The owner lets the group write the finished shots, by chmod -R. One start may then read the files
to see that they are unchanged. Later ones must not. The control has no chmod.
"""
from _jobs import CONTROL, Job, bytes_read, sh, shared_disk, size_of, verdict, wave

program = wave(shots=3, receivers=2000, steps=200, snapshot_every_steps=100)
Job("mpirun", [0, 1], program).end(0)
if not CONTROL:
    sh("chmod -R g+w out")
shares = []
for _ in range(3):
    Job("mpirun", [0, 1], program, **shared_disk("out", 1e9)).end(0)
    shares.append(round(bytes_read() / size_of("out"), 2))
verdict(shares[-1] < 0.1, f"three starts in a row read these shares of the results: {shares}")
