"""A changed input is refused.

This is `test_a_cell_of_a_large_input_shows` for float32 cells in an untyped array, with the
edited cell in column 8. With `control`, it is in column 9.
"""
from _rig import CONTROL, client, job, verdict

PROGRAM = '''
grid, box = (128, 256, 256), ((64 * comm.rank, 0, 0), (64, 256, 256))
model, w = np.full(box[1], 0.3, "f4"), np.zeros(box[1], "f4")
if sys.argv[1] == "2" and comm.rank == 1:
    model[36, 5, int(sys.argv[2])] *= 1.0005
with sbx.exit_on_error(), sbx.Run(comm, steps=4000, compress="off", progress=False,
                                  checkpoint_folder="out", checkpoint_fingerprint="a") as run:
    run.protect_field("w", w, grid, box)
    run.input("model", model.view("V4"))
    run.no_test_steps()
    run.solve(lambda n: None, last_step=int(sys.argv[1]))
'''
assert job(2, client(PROGRAM, 1)).returncode == 0
done = job(2, client(PROGRAM, 2, 9 if CONTROL else 8))
verdict("the input model has other values" in done.stderr,
        f"the resume with an edited cell gives {done.returncode}")
