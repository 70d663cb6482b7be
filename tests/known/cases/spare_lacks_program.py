"""The program is not installed on the spare: it is not on that node's PATH. One of four healthy
nodes is lost. The spare cannot run the program, so the job must go on with the three machines
that can, and finish. Today the whole job ends with 64, "bad input", which is never retried.
With `input` the program is there, and the spare lacks its own copy of sbx-wave's model. With
`control` the spare has both.
"""
from nodes import *
import numpy as np


class Uneven(Job):
    def start(self, *machines):
        for i in machines:
            home = work / f"m{i}"
            (home / "bin").mkdir(parents=True)
            (home / "run.toml").write_text(RUN)
            if i < 4 or "control" in sys.argv or "input" in sys.argv:
                (home / "bin/sbx-wave").symlink_to(PREFIX / "bin/sbx-wave")
            if i < 4 or "input" not in sys.argv:
                np.save(home / "vp.npy", np.full((32,) * 3, 2000.0))
            words = (
                SBX,
                "node",
                "--members",
                ",".join(self.members),
                "--self",
                self.members[i],
                "--store",
                work / f"s{i}",
                *self.words,
            )
            self.nodes[i] = subprocess.Popen(
                list(map(str, words)),
                stdout=open(work / "log", "a"),
                stderr=subprocess.STDOUT,
                cwd=home,
                env=os.environ | {"PATH": f"{home}/bin:/usr/bin:/bin"},
            )


RUN = (
    'grid=[32,32,32]\nspacing_m=[20.0,20.0,20.0]\ndt_s=0.001\nsteps=4000\nmodel={file="vp.npy"}\ncheckpoint_every_steps=200\ncompress="lossless"\n'
    "sources=[{position_m=[200.0,200.0,200.0],peak_hz=10.0,delay_s=0.1,amplitude=1e9}]\nreceivers_m=[[240.0,200.0,200.0]]\n"
)
job = Uneven(5, 4, 1, "sbx-wave", "run.toml", "--out", work / "out", flags=["--timeout", 2])
job.saved(400)
job.kill(2)
code = job.end(limit_s=100)
verdict(code == 0, f"one of four machines lost, three healthy ones left: exit {code}")
