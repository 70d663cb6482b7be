"""A restart loads the furthest checkpoint that it can read.

A survey skips each shot whose image is on disk, and each shot sums an image of its own. A rank is killed at step 25 of the second shot, which has saved step 20.
Nothing is edited. The restart must go on from step 20. In the control the program opens the finished shot again.
"""
from _rig import CONTROL, Folder, verdict

MAIN = f"""
with sbx.exit_on_error():
    for number in range(2):
        done, steps = Path(f"image{{number}}.npy"), []
        if comm.bcast(done.exists()) and {not CONTROL}:
            continue
        with open_run(f"shot{{number}}", 40) as run:
            string, image = String(run, start=1.0 + number), np.zeros(X.shape)
            run.protect_image("image", image, GRID, BOX)
            def after_step(n):
                image[...] += string.u**2
                steps.append(n)
                number and hold(run, n)
            run.solve(**string.calls, after_step=after_step)
        parts = comm.gather(image)
        comm.rank or np.save(done, np.concatenate(parts))
report(len(steps))
"""
job = Folder("job", main=MAIN).job(lambda: None).must()
verdict(job.result[0] <= 21, f"the restart took {job.result[0]} of the 40 steps")
