"""A changed input is refused.

Each cell of an input with no type is a struct of two floats between two doubles. The first float
of one cell is doubled. With `control`, the second is.
"""
from _rig import CONTROL, client, job, verdict

PROGRAM = '''
grid, box = (2, 8, 8), ((comm.rank, 0, 0), (1, 8, 8))
cells, w = np.ones(64, "f8,f4,f4,f8"), np.zeros(box[1])
cells["f0"] = cells["f3"] = np.sin(np.arange(64) + comm.rank)
if sys.argv[1] == "2":
    cells[sys.argv[2]][5] *= 2
with sbx.exit_on_error(), sbx.Run(comm, steps=40, compress="off", progress=False,
                                  checkpoint_folder="out", checkpoint_fingerprint="a") as run:
    run.protect_field("w", w, grid, box)
    run.input("model", cells.view("V24"))
    run.no_test_steps()
    run.solve(lambda n: None, last_step=int(sys.argv[1]))
'''
assert job(2, client(PROGRAM, 1)).returncode == 0
done = job(2, client(PROGRAM, 2, "f2" if CONTROL else "f1"))
verdict("the input model has other values" in done.stderr,
        f"the resume with an edited cell gives {done.returncode}")
