"""A run with no test steps and an `advance`, whose `sources` takes 2 ms, as a finite fault's list does. A rank is killed late in the run.
The stall timeout is 1 s, which is 400 of its steps.

The restart calls `sources` again for every past step, and gives no sign of life meanwhile. Only a rank that takes no step is
stuck, and sbx's own work must not count as that. So the job must finish, with one restart. Control: the kill comes early.
"""
import signal

from _common import CONTROL, Job, client, log, os, ranks_of, said, verdict

STEPS, TIMEOUT = int(os.environ.get("STEPS", 4000)), os.environ.get("STALL_TIMEOUT", 1)
PROGRAM = f"""
grid = (comm.size, 8, 8); u = np.zeros((1, 8, 8)); box = ((comm.rank, 0, 0), u.shape)
def sources(n):
    time.sleep(0.002)
    return [1.0]
with sbx.exit_on_error(), sbx.Run(comm, steps={STEPS}, checkpoint_folder=out, checkpoint_every_steps=100) as run:
    run.protect_field("u", u, grid, box); run.no_inputs(); run.no_test_steps()
    run.solve(advance=lambda amplitudes: np.add(u, amplitudes[0], out=u), sources=sources)
    assert (u == {STEPS}).all()
"""
job = Job(2, 2, 0, *client(PROGRAM), flags=["--stall-timeout", TIMEOUT])
job.saved(100 if CONTROL else STEPS - 500)
os.kill(ranks_of(job.nodes[1], "python")[0], signal.SIGKILL)
code = job.end(900)
stalls = dict.fromkeys(line for line in said("incarnation") if "progress" in line)
print(*stalls, sep="\n")
verdict(code == 0 and not stalls, f"exit code {code}, and {len(stalls)} sound starts were ended as stuck: {log()[-1][:140]}")
