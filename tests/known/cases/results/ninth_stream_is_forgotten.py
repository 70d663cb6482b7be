"""Nine shots stream their fields, and a last run stacks the files between its steps. The user corrects the first shot, and removes
its folder. The stack must start over or be refused (resume.md, C20). Control: eight shots."""
from _jobs import *

PROGRAM = '''
SHOTS, STEPS = int(words[1]), 20
with sbx.exit_on_error():
    for shot in range(SHOTS):
        with open_run(f"shot{shot}", STEPS, compress="off") as run:
            wave = Wave(run, at=(shot, 4 if shot else int(words[0]), 4))
            file = sbx.Stream(run, "u.bin")
            run.solve(**wave.solver(after_step=lambda n: file.append_field(n, wave.u, GRID, box)))
    comm.Barrier()
    stored = sum(np.fromfile(f"out/shot{shot}/u.bin") for shot in range(SHOTS)).reshape(STEPS, *GRID)[:, x.min():x.max() + 1]
    with open_run("stack", STEPS, compress="off") as run:
        echo, image = Wave(run, at=(1, 7, 2)), np.zeros(box.extent)
        run.protect_image("image", image, GRID, box)
        run.solve(**echo.solver(after_step=lambda n: np.add(image, stored[n - 1] * echo.u, out=image)))
    tell(image)
'''
shots = 8 if control else 9
whole, job = Job("whole", PROGRAM), Job("corrected", PROGRAM)
assert whole.start(8, shots) == 0 and job.start(4, shots) == 0
shutil.rmtree(job.folder / "out/shot0")
right_or_refused(job, whole.told(), 8, shots)
