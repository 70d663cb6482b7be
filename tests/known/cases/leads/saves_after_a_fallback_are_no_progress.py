"""Four machines and two spares. The two that hold a piece of the newest checkpoint are lost, so the run goes back by one.
In each of the next eight starts, all ranks exit with 70, as when a shared file system fails. Each start has first saved further than the last.

A job ends only after five failures "with no progress between them" (docs/failures.md), and "a run ends however often it fails".
So it must finish. Control: one of the two machines is lost, so the same failures come with no fallback.
"""
import time

from _common import CONTROL, Events, Job, client, log, said, verdict

PROGRAM = """
grid = (comm.size, 8, 8); u = np.zeros((1, 8, 8)); box = ((comm.rank, 0, 0), u.shape); first = []
with sbx.exit_on_error(), sbx.Run(comm, steps=2000, checkpoint_folder=out, checkpoint_every_steps=400, checkpoint_fingerprint="count") as run:
    run.protect_field("u", u, grid, box); run.no_test_steps()
    def after_step(n):
        time.sleep(0.2 if first[0] == 0 and n > 1205 else 0.002)
        if first[0] > 0 and first[0] % 400 < 80:
            if n == first[0] + 10: run.save_next()
            if n == first[0] + 15: time.sleep(0.5); comm.Barrier(); os._exit(70)
    run.solve(lambda n: np.add(u, 1, out=u), after_step=after_step, before_steps=first.append)
    assert (u == 2000).all()
"""
events = [Events(f"s{i}") for i in range(6)]
job = Job(6, 4, 2, *client(PROGRAM))
job.saved(1200)
time.sleep(2)
holders = [i for i in range(4) if any(e["step"] == 1200 and e["piece"].endswith("-rank1.piece") for e in events[i].of("copy_written"))]
job.kill(*holders[:1 if CONTROL else 2])
code = job.end()
print(*dict.fromkeys(said("PASSING", "incarnation")), sep="\n")
saves = [save["step"] for save in events[next(i for i in range(4) if i not in holders)].of("checkpoint_saved")]
verdict(code == 0, f"exit code {code}; it had saved steps {saves}: {log()[-1][:140]}")
