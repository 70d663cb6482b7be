"""A user who is not root keeps each node's store in a local folder that all may write in and none
may list (mode 1733). The job must run. Its first start ends with 70: "this node cannot write
its vote". With `control`, the folder's mode is 1777.
"""
from nodes import *

work.chmod(0o777)
os.chown(work / "secret", 12345, 12345)
(work / "local").mkdir()
(work / "local").chmod(0o1777 if "control" in sys.argv else 0o1733)
program = client(
    """
u = np.ones((1, 8, 8))
with sbx.exit_on_error(), sbx.Run(comm, steps=20, checkpoint_folder=out, progress=False) as run:
    run.protect_field("u", u, (comm.size, 8, 8), ((comm.rank, 0, 0), u.shape))
    run.solve(lambda n: np.negative(u, out=u), lambda: float(np.sum(u * u)))
"""
)
members = "127.0.0.1:7000", "127.0.0.1:7001"
nodes = [
    subprocess.Popen(
        [
            SBX,
            "node",
            "--members",
            ",".join(members),
            "--self",
            member,
            "--ranks",
            "2",
            "--wait",
            "5",
            "--store",
            work / f"local/s{i}",
            "--secret-file",
            work / "secret",
            "--",
            *program,
        ],
        user=12345,
        group=12345,
        cwd=work,
        env=os.environ | {"HOME": str(work), "TMPDIR": str(work)},
    )
    for i, member in enumerate(members)
]
codes = [node.wait(60) for node in nodes]
verdict(codes == [0, 0], f"the nodes exit with {codes}")
