"""A survey is stopped early in its second shot. `sbx status` must show that shot's save, not the
first shot's end.
"""
from nodes import *
import re

program = client(
    """
for shot in range(3):
    u = np.full((1, 8, 8), 1. + shot)
    def after_step(n):
        if (shot, n, comm.rank) == (1, 30, 0): os.kill(os.getpid(), signal.SIGUSR1)
        time.sleep(0.002)
    with sbx.exit_on_error(), sbx.Run(comm, steps=500, checkpoint_folder=out / f"shot{shot}", progress=False) as run:
        run.protect_field("u", u, (comm.size, 8, 8), ((comm.rank, 0, 0), u.shape))
        run.solve(advance=lambda _: np.negative(u, out=u), energy=lambda: float(np.sum(u * u)), after_step=after_step)
"""
)
done = subprocess.run(
    [SBX, "run", "--machines", "2", "--ranks", "2", "--store", work / "stores", "--", *program],
    capture_output=True,
    text=True,
    timeout=60,
)
assert done.returncode == 75
saved = re.search(r"with step (\d+) saved", done.stderr)[1]
said = subprocess.check_output([SBX, "status", work / "stores/machine0"], text=True)
shown = re.findall(r"saved step +(\d+)", said)
verdict(
    saved in shown,
    f"shot 1 stopped with step {saved} saved; status says saved step {shown}, last event {re.findall('last event +(.*)', said)}",
)
