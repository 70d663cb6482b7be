"""A program first solves a self-test with a random state in a new folder, and then a run with an
image and no fingerprint. A rank dies after that run's end. The launcher's restart should give 0.
With `control` the self-test is the same in each start.
"""
from starts import *

PROGRAM = """
import tempfile
start = int(os.environ["SBX_INCARNATION"])
with sbx.exit_on_error():
    with open_run(comm.bcast(tempfile.mkdtemp(dir=".")), 4, compress="off") as test:
        test.protect_field("v", v, *where); test.no_inputs()
        test.solve(**counter(v) | dict(sources=lambda n: [1.0 if control else 1.0 + start * n]))
    with open_run("out", 4, compress="off") as run:
        run.protect_field("u", u, *where); run.protect_image("image", image, *where); run.no_inputs()
        run.solve(**counter(u), after_step=lambda n: np.add(image, u * u, out=image))
if comm.rank == 0 and start == 1: os.kill(os.getpid(), signal.SIGKILL)
comm.barrier()
"""
done = sh(SBX, *"run --machines 2 --ranks 2 --store stores --".split(), *client(PRELUDE + PROGRAM), *sys.argv[1:])
verdict(done.returncode == 0, f"the restart gives {done.returncode}" + ", for SBX_UPSTREAM" * ("SBX_UPSTREAM" in done.stdout))
