"""A survey with no fingerprint removes each shot's forward folder once that shot's image is made. It is stopped in the second
shot, and given again. The first shot's finished backward run must take no step. With `control` the folders stay.
"""
from starts import *

TEXT = """
import shutil
N, taken = 30, {1: 0, 2: 0}
for shot in taken:
    u[:] = v[:] = image[:] = 0
    with sbx.exit_on_error(), open_run(f"forward{shot}", N) as f:
        f.protect_field("u", u, *where); frames = sbx.Series(f, "frames", u.dtype, *where)
        f.solve(**counter(u) | dict(sources=lambda n: [float(shot)]), after_step=lambda n: frames.append(n, u))
        with open_run(f"backward{shot}", N) as b:
            b.protect_field("v", v, *where); protect_bytes(b, "image", image)
            def after_step(n):
                taken[shot] += 1; np.add(image, v * frames.read(N + 1 - n), out=image); time.sleep(0.01)
                if shot == 2 and n == int(words[0]): stop()
            b.solve(**counter(v), after_step=after_step)
    comm.barrier()
    if comm.rank == 0 and not control: shutil.rmtree(f"forward{shot}")
    comm.barrier()
tell(taken[1])
"""
assert start(TEXT, 5)[0] == 75
code, taken = start(TEXT, 0)
verdict((code, taken) == (0, "0"), f"exit {code}; the finished shot's backward run took {taken} steps again")
