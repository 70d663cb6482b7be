"""A step sums an image, which is pickled into Bytes between the wall time and the CPU time. The
image must be right, or the solver refused. With `control` the Bytes hold only the wall time.
"""
from starts import start, verdict

PROGRAM = """
import pickle
def save():
    cpu_s = 0 if control else time.process_time()
    return pickle.dumps({"wall_s": time.time(), "image": image, "cpu_s": cpu_s})
def load(saved): image[...] = pickle.loads(saved)["image"]
def advance(amplitudes): u[...] += amplitudes[0]; image[...] += u
with sbx.exit_on_error(), open_run(compress="off") as run:
    run.protect_field("u", u, *where); run.protect_bytes("results", save, load)
    run.solve(**counter(u) | {"advance": advance})
tell(image.mean())
"""
code, image = start(PROGRAM)
verdict(code == 64 or image == "5050.0", f"exit {code}; the image is {image}, and must be 5050")
