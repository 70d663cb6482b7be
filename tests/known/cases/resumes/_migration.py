"""Takes both runs' steps, and then any of: rising, erase."""
PROGRAM = '''
steps = int(words[0])
with sbx.exit_on_error(), open_run("forward", steps, compress="off") as forward:
    wave = Wave(forward)
    frames = sbx.Series(forward, "frames", np.float64, GRID, box)
    forward.solve(**wave.solver(after_step=lambda n: frames.append(n, wave.u)))
    with open_run("reader", steps - 10, compress="off") as run:
        back, image = Wave(run, at=(8, 4, 4)), np.zeros(box.extent)
        run.protect_image("image", image, GRID, box)
        def add(n): image[...] += frames.read(n if "rising" in words else steps + 1 - n) * back.u
        run.solve(**back.solver(after_step=add))
    if "erase" in words: frames.erase()
tell(image.ravel())
'''
