"""Other tenants take 7/8 of one machine's core as the twin begins, so that it would last for
minutes. A spare is idle. In the real steps (argv: 300) such a machine is replaced within 30 s.
Here too it must be, within 60 s. Needs three cores.
"""
from nodes import *

cores = sorted(os.sched_getaffinity(0))[:3]
AT = int(sys.argv[1]) if sys.argv[1:] else 2000
job = Job(
    4,
    3,
    1,
    *client(
        """
machine = int(os.environ["SBX_MACHINE"][-1]); cores = list(map(int, sys.argv[3:])); os.sched_setaffinity(0, [cores[machine]] if machine < 3 else cores[:2])
if machine == 3: out.with_name("replaced").touch()
N, own = 12, 4; rows, columns = ((comm.rank * own, 0, 0), (own, N, N)), ((0, comm.rank * own, 0), (N, own, N))
u, lines = np.random.default_rng(comm.rank).normal(size=(own, N, N)), np.zeros((N, own, N))
with sbx.exit_on_error(), sbx.Run(comm, steps=2000, compress="always", checkpoint_folder=out, checkpoint_every_s=10, checkpoint_fingerprint="roll", progress=False) as run:
    there = run.plan_transpose(u.dtype, rows, columns); back = run.plan_reverse(there)
    def advance(_):
        there.exchange(u, lines); back.exchange(0.9998 * np.roll(lines, 1, 0), u); end = time.thread_time() + 0.008
        while time.thread_time() < end: pass
    def after_step(n):
        if n == int(sys.argv[2]): out.with_name("now").touch()
    run.protect_field("u", u, (N, N, N), rows); run.solve(advance=advance, energy=lambda: float(np.sum(u * u)), after_step=after_step)
"""
    ),
    AT,
    *cores,
)
job.until((work / "now").exists, limit_s=55)
tenants = [
    subprocess.Popen(
        [
            sys.executable,
            "-c",
            f"import os; os.sched_setaffinity(0, [{cores[2]}])\nwhile True: pass",
        ]
    )
    for _ in range(7)
]
atexit.register(lambda: [each.kill() for each in tenants])
began = time.monotonic()
job.until(lambda: (work / "replaced").exists() or time.monotonic() > began + 60)
took = time.monotonic() - began
verdict(
    (work / "replaced").exists(),
    f"the slow machine is replaced after {took:.0f} s"
    if (work / "replaced").exists()
    else f"the slow machine is still in the job after {took:.0f} s",
)
