"""A job runs two unrelated problems. The first writes a movie, and the second is a loop on end_step with an image. The user corrects
the first, and removes its folder. The second has read nothing, and must give its result (R1), as 0.5 does. Control: no movie."""
from _jobs import *

PROGRAM = '''
with sbx.exit_on_error():
    with open_run("first", 60, compress="off") as run:
        wave = Wave(run, at=(int(words[0]), 4, 4))
        movie = sbx.Stream(run, "movie.bin") if words[1] == "movie" else None
        run.solve(**wave.solver(after_step=lambda n: movie is None or movie.append_field(n, wave.u, GRID, box)))
    with open_run("second", 60) as run:
        wave, image = Wave(run, at=(8, 7, 2)), np.zeros(box.extent)
        run.protect_image("image", image, GRID, box)
        first = run.restore()
        run.calibrate(step=wave.step, energy=wave.energy, last_step=60)
        for n in range(first, 60):
            wave.step(n)
            image += wave.u**2
            run.end_step()
        run.finish()
    tell(image)
'''
movie = "none" if control else "movie"
job = Job("job", PROGRAM)
assert job.start(3, movie) == 0
image = job.told()
shutil.rmtree(job.folder / "out/first")
codes = [job.start(6, movie) for _ in range(2)]
verdict(codes[-1] == 0 and error(job.told(), image) == 0, f"exit codes {codes}. {job.last_line()}")
