#!/usr/bin/python3
"""A run with an archive ends, and its folder is copied. The copy's start, with an archive of its own, is refused for an edited input.

Right: the original's command still gives 0. Control: the copy has the same input.
"""
import shutil

from _job import CONTROL, end, folder, start

PROGRAM = '''
os.environ["SBX_FOLDER"] = get("word", "")
u, out = np.ones((1, 2, 2)), os.path.abspath(get("out"))
with sbx.exit_on_error(), sbx.Run(comm, steps=get("steps"), compress="off", progress=False, checkpoint_folder=out, checkpoint_archive=out + "-archive") as run:
    run.protect_field("u", u, (2, 2, 2), sbx.Box((comm.rank, 0, 0), (1, 2, 2)))
    run.input("speed", lambda: (get("speed", 1.0),))
    run.solve(lambda n: np.negative(u, out=u), lambda: float(np.sum(u * u)))
'''
home = folder()
codes = [start(PROGRAM, cwd=home, out="out", steps=4)[0]]
shutil.copytree(f"{home}/out", f"{home}/copy")
codes.append(start(PROGRAM, cwd=home, out="copy", steps=8, word="copied", speed=1.0 if CONTROL else 2.0)[0])
codes.append(start(PROGRAM, cwd=home, out="out", steps=4)[0])
end(codes == [0, 0 if CONTROL else 64, 0], f"exit codes {codes}")
