"""While a survey's third shot runs and has saved step 40, `sbx status --json` must not give the
first shot's 300 as the saved step.
"""
from nodes import *

job = Job(
    2,
    2,
    0,
    *client(
        """
for shot, steps in enumerate((300, 200, 100)):
    u = np.full((1, 8, 8), 1. + shot)
    def after_step(n):
        if (shot, n) == (2, 79): out.with_name("there").touch(); time.sleep(4)
        time.sleep(0.02 * (shot == 2))
    with sbx.exit_on_error(), sbx.Run(comm, steps=steps, checkpoint_folder=out / f"shot{shot}", checkpoint_every_steps=40, progress=False) as run:
        run.protect_field("u", u, (comm.size, 8, 8), ((comm.rank, 0, 0), u.shape))
        run.solve(advance=lambda _: np.negative(u, out=u), energy=lambda: float(np.sum(u * u)), after_step=after_step)
"""
    ),
)
job.until((work / "there").exists, 60)
time.sleep(1.5)
said = subprocess.check_output([SBX, "status", work / "s0", "--json"], text=True)
print(said)
job.end(20)
import re

shown = re.findall(r'"saved_step": *(\d+)', said)
verdict("40" in shown, f"shot 2 has saved step 40; status gives saved_step {shown}")
