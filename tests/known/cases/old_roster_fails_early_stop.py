"""A job is killed after its checkpoint was archived. The next is stopped before it opens its run.
Nothing needs the disks, so that must give 75. With `control` the first job finishes.
"""
import sys

from nodes import Job, client, verdict, work

program = client("""
if sys.argv[2] == "wait": (out / "waiting").touch(); time.sleep(30)
u = np.zeros((1, 8, 8))
with sbx.exit_on_error(), sbx.Run(comm, steps=199, compress="lossless", checkpoint_folder=out,
                                  checkpoint_every_steps=100, checkpoint_archive=out / "a") as run:
    run.protect_field("u", u, (2, 8, 8), ((comm.rank, 0, 0), u.shape))
    run.solve(sources=lambda n: [1.0], advance=lambda s: np.add(u, s[0], out=u),
              energy=lambda: float(np.sum(u * u)), after_step=lambda n: time.sleep(0.03))
""")

job = Job(2, 2, 0, *program, "run")
job.until(lambda: "control" not in sys.argv and any(work.glob("out/a/**/*.manifest")))
job.kill(0, 1)
job = Job(2, 2, 0, *program, "wait")
job.until((work / "out/waiting").exists)
job.nodes[0].terminate()
code = job.end()
verdict(code == 75, f"the stop gave {code}")
