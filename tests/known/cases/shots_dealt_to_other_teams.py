"""Two teams of two machines share four shots. At each start, the shots with no result yet are
dealt out in turn. One rank is killed when shot 0 is done, and shots 1 and 2 have checkpoints.
No machine or file is lost, so the job must finish.

With `control`, each shot always goes to the same team.
"""
import sys

from nodes import Job, client, log, verdict, work

PROGRAM = client('''
home, side = out.parent, comm.rank // 2
sbx.join_job(comm, "independent")
team = comm.Split(side)
todo = comm.bcast([shot for shot in range(4) if not (home / f"result{shot}").exists()])
mine = todo[side::2] if sys.argv[2] == "dealt" else [shot for shot in todo if shot % 2 == side]
for shot in mine:
    with sbx.exit_on_error(), sbx.Run(team, steps=200, compress="lossless", progress=False,
                                      checkpoint_folder=out / f"shot{shot}",
                                      checkpoint_every_steps=50) as run:
        u = np.zeros((1, 8, 8))
        run.protect_field("u", u, (2, 8, 8), ((team.rank, 0, 0), u.shape))
        run.begin(sources=lambda n: [1.0 + shot], advance=lambda a: np.add(u, a[0], out=u),
                  energy=lambda: float(np.sum(u * u)))
        while run.step():
            if shot > 0 and run.steps_done() > 100 and not (home / "hit").exists():
                time.sleep(0.2)
                if run.statistics().checkpoints_saved >= 2:
                    (home / f"saved{shot}").touch()
                if comm.rank == 3 and len(list(home.glob("saved?"))) == 2:
                    (home / "hit").touch()
                    os.kill(os.getpid(), signal.SIGKILL)
        run.finish()
    (home / f"result{shot}").touch()
''')

how = "fixed" if "control" in sys.argv else "dealt"
code = Job(4, 4, 0, *PROGRAM, how, flags=["--wait", 20]).end(55)
print(*[line for line in log() if "can be read" in line][:1])
results = len(list(work.glob("result?")))
verdict((code, results) == (0, 4), f"exit code {code}, with {results} of 4 results")
