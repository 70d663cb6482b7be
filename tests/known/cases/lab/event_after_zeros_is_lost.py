"""`sbx status` shows the last save, also if a power cut has left zeros in front of its event.
With `control` a line break follows the zeros."""
from _rig import *

job = Cluster(3, 3, 0, wave([32, 32, 32], 120, compress="lossless", checkpoint_every_steps=50))
job.start()
assert job.end(60) == [0], job.tell()
log = job.store(0) / "events.jsonl"
lines = log.read_bytes().splitlines(keepends=True)
last = max(i for i, line in enumerate(lines) if b'"checkpoint_saved"' in line)
lines[last] = bytes(3000) + b"\n" * CONTROL + lines[last]
log.write_bytes(b"".join(lines))
status = json.loads(subprocess.run([SBX, "status", "--json", job.store(0)], capture_output=True, check=True).stdout)
shown = int(re.search(r'"saved_step": (\d+)', json.dumps(status))[1])
verdict(shown == 120, f"step 120 is saved, and sbx status shows {shown}")
