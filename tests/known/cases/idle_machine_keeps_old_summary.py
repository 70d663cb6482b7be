"""Each machine has its own disk for `--out`. A finished run is extended while the machine with its
results is away. Only the folder with the new results may have a summary. With `control` no machine
is away.
"""
from starts import *

(work / "run.toml").write_text(RUN_FILE)
for machine in "abc":
    (work / machine).mkdir()
for steps, machines in (100, "abc"), (200, "abc" if control else "bc"):
    ranks = [
        f"-n 1 --wdir {work / m} env SBX_MACHINE={m} {WAVE} {work}/run.toml --out out --set steps={steps} --set budget_steps=200"
        for m in machines
    ]
    sh(*f"{MPIRUN} {' : '.join(ranks)}".split()).check_returncode()
found = {f.parts[-3]: json.loads(f.read_text())["steps"] for f in work.glob("?/out/summary.json")}
verdict(list(found.values()) == [200], f"the summaries' steps, by machine: {found}")
