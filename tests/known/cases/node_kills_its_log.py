"""Each node is started from bash with its output copied to a file, in the usual way: `sbx node ...
> >(tee log) 2>&1`. One of four machines is lost. The job must go on with the spare and finish,
and each node's last line must say so. Today a node kills its `tee` when it first stops its
ranks. From then on its output is lost, and every rank that prints dies. With `control` the
output goes through `| tee log`. With `calm` no machine is lost.
"""
from nodes import *
import numpy as np, shlex, signal
from launch import WAVE

np.save(work / "vp.npy", np.full((32,) * 3, 2000.0))
(work / "run.toml").write_text(
    'grid=[32,32,32]\nspacing_m=[20.0,20.0,20.0]\ndt_s=0.001\nsteps=8000\nmodel={file="vp.npy"}\ncheckpoint_every_steps=200\ncompress="lossless"\n'
    "sources=[{position_m=[200.0,200.0,200.0],peak_hz=10.0,delay_s=0.1,amplitude=1e9}]\nreceivers_m=[[240.0,200.0,200.0]]\n"
)


class Teed(Job):
    def start(self, *machines):
        for i in machines:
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
            tee = (
                f"2>&1 | tee {work}/log{i}"
                if "control" in sys.argv
                else f"> >(tee {work}/log{i}) 2>&1"
            )
            self.nodes[i] = subprocess.Popen(
                ["bash", "-c", f"set -o pipefail; {shlex.join(map(str, words))} {tee}; exit $?"],
                stdout=open(work / "log", "a"),
                start_new_session=True,
            )

    def kill(self, *machines):
        for i in machines:
            node = self.nodes.pop(i)
            if node.poll() is None:
                os.killpg(node.pid, signal.SIGKILL)
                node.wait()


job = Teed(5, 4, 1, WAVE, work / "run.toml", "--out", work / "out", flags=["--timeout", 2])
job.saved(400)
if "calm" not in sys.argv:
    job.kill(2)
code = job.end(limit_s=100)
time.sleep(0.5)
told = sum(
    "has finished" in "".join((work / f"log{i}").read_text().splitlines()[-1:]) for i in job.nodes
)
verdict(
    code == 0 and told == len(job.nodes),
    f"exit {code}; {told} of {len(job.nodes)} logs end with the job's finish",
)
