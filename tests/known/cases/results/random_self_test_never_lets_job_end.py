"""Each job first tests its solver on a random source, in a scratch folder, with a stream for the log. The main run reads nothing of
that. It sums an image over 120 steps, and each job is stopped after 40. The fourth job at the latest must finish it (C2), as in 0.5.
Control: the self-test has no log."""
from _jobs import *

PROGRAM = '''
with sbx.exit_on_error():
    with open_run(f"test-{words[0]}", 10, compress="off") as run:
        wave = Wave(run, at=comm.bcast(np.random.uniform(2, 7, 3)))
        log = sbx.Stream(run, "log.txt") if words[1] == "log" else None
        run.solve(**wave.solver(after_step=lambda n: log is None or log.append(n, f"step {n} ")))
    with open_run("main", 120, compress="off") as run:
        wave, image, taken = Wave(run), np.zeros(box.extent), []
        run.protect_image("image", image, GRID, box)
        def add(n):
            image[...] += wave.u**2
            taken.append(n)
            if len(taken) == 40: stop()
        run.solve(**wave.solver(after_step=add))
'''
job, codes = Job("job", PROGRAM), []
while len(codes) < 5 and 0 not in codes:
    codes.append(job.start(len(codes), "none" if control else "log"))
verdict(codes[-1] == 0, f"exit codes {codes}, and the last job {'started over' if 'starts over' in job.log else 'went on'}")
