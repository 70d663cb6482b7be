"""Eight small ranks with memory_factor = 1.1. Their peak memory, less what idle ranks take, must
be within 1.1 times that of the uncompressed run, if need be by sending raw data; or the setting
must be refused. Today the codec's fixed cost is taken whatever the allowance. With `control`
the factor is the default, 1.5.
"""
from nodes import *
from launch import WAVE

factor = 1.5 if "control" in sys.argv else 1.1
(work / "run.toml").write_text(
    f"""grid = [48, 32, 40]\nspacing_m = [20.0, 20.0, 20.0]\ndt_s = 0.0013\nsteps = 400\nmodel = {{ kind = "basin" }}
sources = [{{ position_m = [480.0, 320.0, 240.0], peak_hz = 10.0, delay_s = 0.15, amplitude = 1e9 }}]\ncheckpoint_every_steps = 100\nmemory_factor = {factor}\n"""
)


def megabytes(compress):
    code = subprocess.run(
        [
            SBX,
            "run",
            "--machines",
            "8",
            "--ranks",
            "8",
            "--store",
            compress + "-store",
            "--",
            WAVE,
            "run.toml",
            "--out",
            compress,
            "--set",
            f"compress={compress}",
        ],
        cwd=work,
        capture_output=True,
        timeout=100,
    ).returncode
    if code:
        verdict(code == 64 and compress == "always", f"exit {code}")
    summary = json.loads((work / compress / "summary.json").read_text())
    return (summary["peak_rss_bytes"] - summary["idle_rss_bytes"]) / 1e6


raw, lossy = megabytes("off"), megabytes("always")
verdict(
    lossy <= factor * raw,
    f"{lossy:.0f} MB against {raw:.0f} uncompressed: {lossy / raw:.2f} times, with memory_factor = {factor}",
)
