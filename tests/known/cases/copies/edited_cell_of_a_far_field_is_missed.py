"""A changed input is refused.

Each of a million cells is a struct of a permeability of about 1e-14 and a porosity, as bytes of no
type. One cell's permeability is raised by a tenth. With `control`, its porosity is.
"""
from _rig import CONTROL, client, job, verdict

PROGRAM = '''
grid, box = (2, 500, 1000), ((comm.rank, 0, 0), (1, 500, 1000))
cells, w = np.ones(500_000, "f4,f4"), np.zeros(box[1])
cells["f0"], cells["f1"] = np.linspace(1e-14, 2e-14, cells.size), 0.2
if sys.argv[1] == "2" and comm.rank == 0:
    cells[sys.argv[2]][5] *= 1.1
with sbx.exit_on_error(), sbx.Run(comm, steps=40, compress="off", progress=False,
                                  checkpoint_folder="out", checkpoint_fingerprint="a") as run:
    run.protect_field("w", w, grid, box)
    run.input("model", cells.view("V8"))
    run.no_test_steps()
    run.solve(lambda n: None, last_step=int(sys.argv[1]))
'''
assert job(2, client(PROGRAM, 1)).returncode == 0
done = job(2, client(PROGRAM, 2, "f1" if CONTROL else "f0"))
verdict("the input model has other values" in done.stderr,
        f"the resume with an edited cell gives {done.returncode}")
