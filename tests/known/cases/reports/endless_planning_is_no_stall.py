"""A program's endless loop is a stall (L4), whatever it calls.
After step 2 the program plans an operator again and again. The launcher must find that within five times its timeout of 4 s.
With `control`, the loop applies one operator instead."""
from _rig import *

program = client(20, each_step="n == 2 and loop()", before=f"""def loop():
    fft = run.plan_fft(u.dtype, (24, 8, 8), (1, 1, 1), ((first, 0, 0), u.shape))
    laplacian = fft.plan_laplacian()
    print("the loop begins", flush=True)
    while True:
        time.sleep(0.05)
        {"laplacian.apply([u], [np.empty_like(u)])" if CONTROL else "fft.plan_laplacian()"}""")
start(f"{SBX} run --machines 2 --ranks 2 --store {work}/stores --stall-timeout 4 -- {program}")
assert until(lambda: "the loop begins" in text(), 60), text()
is_found = until(lambda: "no progress" in text(), 20)
verdict(is_found, "the stall was found" if is_found else "no stall was found in 20 s")
