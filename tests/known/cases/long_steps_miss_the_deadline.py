"""A solver computes for a thirtieth of the save's deadline in each step, as 20 s is of the default
600 s, and has 64 MB of lossless state a rank. Right: its saves succeed, and it ends with 0.
`control` has steps a tenth as long.
"""
from nodes import *

os.environ["SBX_SAVE_DEADLINE_S"] = "9"
job = Job(
    4,
    4,
    0,
    *client(
        """
u = np.random.default_rng(comm.rank).random((128, 256, 256)); every = int(9 / float(sys.argv[2]))
with sbx.exit_on_error(), sbx.Run(comm, steps=6 * every, checkpoint_folder=out, checkpoint_every_steps=every, checkpoint_fingerprint="long") as run:
    run.protect_field("u", u, (512, 256, 256), ((128 * comm.rank, 0, 0), u.shape))
    for n in range(run.restore(), 6 * every): u[0, 0] += 1; time.sleep(float(sys.argv[2])); run.end_step()
    run.finish()
"""
    ),
    0.03 if "control" in sys.argv else 0.3,
    flags=["--max-failures", 1],
)
code = job.end(limit_s=110)
failed = [line for line in log() if "FAILED" in line]
print(*failed[:1])
verdict(code == 0 and not failed, f"{len(failed)} saves failed, and the job exits with {code}")
