"""Times an unmodified FFTW-MPI program over capped links, with and without the preload library."""

import argparse
import re
import statistics
import tempfile
from pathlib import Path

import numpy as np

from bench.rig import BUILD, Job, Rig

PRELOAD = f"LD_PRELOAD={BUILD}/lib/libsbx_preload.so"


def main() -> None:
    parser = argparse.ArgumentParser("python3 -m bench.preload", description=__doc__)
    parser.add_argument("--machines", type=int, default=4)
    parser.add_argument("--ranks", type=int, default=8)
    parser.add_argument("--rate", type=float, default=25, help="MB/s a rank, or 0 for no cap")
    parser.add_argument("--size", type=int, default=96)
    parser.add_argument("--steps", type=int, default=300)
    parser.add_argument("--precision", choices=["float32", "float64"], default="float32")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--in-place", action="store_true")
    parser.add_argument("cases", nargs="*", default=["run", "", "SBX_RELATIVE_ERROR=1e-5"],
                        help="the variables of each case, with spaces between them; "
                        "the word run among them puts the steps under a Run")
    given = parser.parse_args()
    cases: dict[str, list[str]] = {"no preload": []}
    cases |= {case or "default": [PRELOAD, *case.split()] for case in given.cases}
    seconds: dict[str, list[float]] = {name: [] for name in cases}
    notes = {}

    rate = given.rate * 1e6 * given.ranks / given.machines or None
    with Rig(given.machines, rate) as rig:
        for _ in range(given.repeats):
            fields = []
            for name, variables in cases.items():
                with tempfile.TemporaryDirectory(prefix="sbx-preload-") as scratch:
                    folder = Path(scratch)
                    program = "fftw_run" if "run" in variables else "fftw_wave"
                    job = Job(rig, folder, given.ranks,
                              ["env", *(word for word in variables if word != "run"),
                               BUILD / f"test-bin/{program}_{given.precision}", str(given.size),
                               str(given.steps), folder / "u", *["in-place"] * given.in_place])
                    job.wait(3600)
                    log = job.log(0).read_text()
                    fields.append(np.fromfile(folder / "u", given.precision).astype(float))
                seconds[name].append(float(re.findall(r"seconds (\S+)", log)[0]))
                error = np.linalg.norm(fields[-1] - fields[0]) / np.linalg.norm(fields[0])
                said = re.findall(r"(?:sbx preload|the run): (.*)", log)
                notes[name] = [f"error {error:.2g}", *said]

    for name, times in seconds.items():
        gains = [plain / own for plain, own in zip(seconds["no preload"], times)]
        print(f"{name}: {statistics.median(times):.2f} s, {statistics.median(gains):.3f}x as fast "
              f"(worst {min(gains):.3f}x)", *notes[name], sep="\n    ")


main()
