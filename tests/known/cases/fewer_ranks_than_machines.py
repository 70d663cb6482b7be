"""A run on six machines is given again on the same six members with two ranks. Every node is up,
and every copy is sound. It must resume from its last step. With `control` it has six ranks again.
"""
from nodes import *

program = client(
    """
rows = 24 // comm.size; u, began = np.zeros((rows, 8, 8)), []
with sbx.exit_on_error(), sbx.Run(comm, steps=400, compress="lossless", checkpoint_folder=out, checkpoint_every_steps=100, progress=False) as run:
    run.protect_field("u", u, (24, 8, 8), ((comm.rank * rows, 0, 0), u.shape))
    run.solve(advance=lambda a: np.add(u, a[0], out=u), sources=lambda n: [1.], energy=lambda: float(np.sum(u * u)), last_step=int(sys.argv[2]),
              before_steps=began.append, after_step=lambda n: time.sleep(0.02))
    assert began == [int(sys.argv[2]) - 200], began
"""
)
os.environ["SBX_HOLDER_WAIT_S"] = "5"
assert Job(6, 6, 0, *program, 200).end() == 0
code = Job(6, 6 if "control" in sys.argv else 2, 0, *program, 400, flags=["--wait", 10]).end()
print(
    *dict.fromkeys(
        line for line in log() if "PASSING" in line or "can be read" in line or "resuming" in line
    ),
    sep="\n",
)
verdict(code == 0, f"exit {code}")
