"""State that is not protected is refused.

In steps 52 to 69, the square of one node drives a rotor that is not protected. The program declares
its inputs. With `control`, the rotor acts until the end.
"""
from _rig import CONTROL, client, job, verdict

PROGRAM = '''
grid, box = (2, 64, 64), ((comm.rank, 0, 0), (1, 64, 64))
w, rotor = np.cos(np.indices(box[1]).sum(0)).astype("f4"), np.zeros(1, "f4")
def step(n):
    w[...] = np.roll(w, 1, 2)
    if 52 <= n < int(sys.argv[1]):
        rotor[0] += 0.05 * (np.tanh(w[0, 9, 9]**2) - 0.2 * rotor[0])
        w[0, 9, 9] *= 1 - 0.1 * rotor[0]
with sbx.exit_on_error(), sbx.Run(comm, steps=150, progress=False, checkpoint_folder="out") as run:
    run.protect_field("w", w, grid, box)
    run.no_inputs()
    run.solve(step, energy=lambda: float(np.sum(w * w, dtype=float)))
'''
done = job(2, client(PROGRAM, 150 if CONTROL else 70))
verdict("gave two results" in done.stderr, f"the job with a rotor gives {done.returncode}")
