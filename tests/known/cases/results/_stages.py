"""A forward run streams its field, and a later run sums the file's frames. Words: source, steps, later run's kind of result."""
PROGRAM = '''
at, STEPS, kind = int(words[0]), int(words[1]), words[2]
with sbx.exit_on_error():
    with open_run("forward", STEPS, compress="off") as run:
        wave = Wave(run, at=(at, 4, 4))
        frames = sbx.Stream(run, "stage1.bin")
        run.solve(**wave.solver(after_step=lambda n: frames.append_field(n, wave.u, GRID, box)))
    comm.Barrier()
    stored = np.fromfile("out/forward/stage1.bin").reshape(STEPS, *GRID)[:, x.min():x.max() + 1]
    with open_run("later", STEPS, compress="off") as run:
        echo, image = Wave(run, at=(8, 7, 2)), np.zeros(box.extent)
        if kind == "image": run.protect_image("image", image, GRID, box)
        else: file = sbx.Stream(run, kind)
        def body(n):
            if kind == "image": image[...] += stored[n - 1] * echo.u
            else: file.append_field(n, stored[n - 1] * echo.u, GRID, box)
        run.solve(**echo.solver(after_step=body))
    comm.Barrier()
    tell(image if kind == "image" else np.fromfile(f"out/later/{kind}"))
'''
