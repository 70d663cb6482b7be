#!/usr/bin/python3
"""A killed rank may cost time, but the job must end (L1, T8).
A lossy outer run solves an inner one whose source is the misfit `u - observed`, which is 0.3% of
the field. One rank is killed after the inner run. Nothing is edited. The control has no kill."""
from _lab import *
PROGRAM = """
with sbx.exit_on_error(), open_run("outer", compress="always") as outer:
    solver = swapping(outer, u)
    observed = u + float(words[1]) * np.random.default_rng([9, comm.rank]).normal(size=u.shape)
    def body(n):
        if n == 49:
            outer.save_next()
        if n != 50:
            return
        misfit = u - observed
        with open_run("inner") as inner:
            inner.protect_field("v", v, *where)
            inner.solve(**count(v) | dict(advance=lambda s: np.add(v, s[0] * misfit, out=v)))
        assert np.allclose(v, 100 * misfit, rtol=1e-9, atol=0)
        if words[0] == "kill" and comm.rank == 1 and not os.path.exists("killed"):
            open("killed", "w").close()
            os.kill(os.getpid(), signal.SIGKILL)
    outer.solve(**solver, after_step=body)
"""
launcher = [PREFIX / "bin/sbx", "run", "--machines", 2, "--ranks", 2, "--store", "store", "--"]
codes = []
for _ in range(2):
    result = start(PROGRAM, "job", "none" if CONTROL else "kill", os.environ.get("MISFIT", 3e-3), launcher=launcher)
    print(said(result))
    codes.append(result.returncode)
print("exit codes of the job and of the same command:", codes)
sys.exit(any(codes))
