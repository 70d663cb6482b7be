"""A loop on end_step whose body fills the ghosts. Takes how its walls are set, their value, and the step to end at."""
PROGRAM = '''
mode, wall, end = words[0], float(words[1]), int(words[2])
w = np.ones((box.extent[0] + 2, 12, 8))
def step(n): w[1:-1] += 0.1 * (w[:-2] + w[2:] - 2.2 * w[1:-1])
def mirror():
    if mode == "mirror": w[-comm.rank] = wall * w[1 - 3 * comm.rank]
with sbx.exit_on_error(), open_run("shot", 60) as run:
    run.protect_field("w", w, GRID, box, halo=(1, 0, 0))
    first = run.restore()
    if mode == "always" or (mode == "once" and first == 0): w[-comm.rank] = wall
    mirror()
    run.calibrate(step, lambda: float(np.sum(w[1:-1]**2)), last_step=60)
    for n in range(first, end):
        step(n)
        w[comm.rank - 1] = comm.sendrecv(w[3 * comm.rank - 2], 1 - comm.rank)
        mirror()
        run.end_step()
    run.finish()
tell(w[1:-1].ravel())
'''
