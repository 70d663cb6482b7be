"""The time before the first step must grow no faster than the grid, up to the longest axis that is allowed.

The manual allows 65,536 nodes an axis. sbx-wave runs on 32,768 x 4 x 4 cells, and on a quarter of that length.
Four times the cells may take at most eight times the processor time. The control does not compress.
"""
import resource
import tempfile
from pathlib import Path

from _big import IS_CONTROL, WAVE, Job, verdict


def seconds(nodes):
    with tempfile.TemporaryDirectory() as work:
        Path(work, "run.toml").write_text(f"""
grid = [{nodes}, 4, 4]
spacing_m = [20.0, 20.0, 20.0]
dt_s = 0.0013
steps = 20
model = {{ kind = "basin" }}
sources = [{{ position_m = [100.0, 20.0, 20.0], peak_hz = 12.0, delay_s = 0.1, amplitude = 1e9 }}]
compress = "{'off' if IS_CONTROL else 'always'}"
""")
        before = resource.getrusage(resource.RUSAGE_CHILDREN).ru_utime
        job = Job(work, "--machines 2 --ranks 2", [WAVE, "run.toml", "--out", "out"])
        assert job.wait(170) == 0, job.text()
        return resource.getrusage(resource.RUSAGE_CHILDREN).ru_utime - before


short, long = seconds(8192), seconds(32768)
verdict(long < 8 * short, f"{short:.1f} s of processor time on 8,192 nodes, and {long:.1f} s on 32,768")
