"""Three independent shots each stream a movie that is named after the shot. The user corrects the first, and removes its folder.
The other two are finished, and must take no step (R1), as in 0.5. Control: the shots have numbers for names."""
from _jobs import *

PROGRAM = '''
again = 0
for shot, name in enumerate(words[1:]):
    with sbx.exit_on_error(), open_run(name, 30, compress="off") as run:
        wave, movie = Wave(run, at=(3 + shot, 4 if shot else int(words[0]), 4)), sbx.Stream(run, f"{name}.bin")
        run.solve(**wave.solver(after_step=lambda n: movie.append_field(n, wave.u, GRID, box)))
        again += run.statistics().steps_given_up
tell(again)
'''
names = ["shot1", "shot2", "shot3"] if control else ["north", "middle", "south"]
job = Job("job", PROGRAM)
assert job.start(4, *names) == 0
shutil.rmtree(job.folder / "out" / names[0])
assert until_done(job, 6, *names) == 0
verdict(job.told()[0] == 0, f"{job.told()[0]} finished steps of other shots were taken again")
