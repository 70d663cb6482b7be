"""21 machines and a spare run a solver on 7 x 3 ranks that swaps its halos with its own MPI calls,
and uses sbx for checkpoints. Two machines that are neighbours in that grid, and three apart in
--members, lose each other: all traffic between them is dropped, the nodes' too. The job must
restart without one of the two, within about two --timeouts and a restart, and finish. Today no
node of a job with over 20 members looks at that link. With `control` the cut is between two
machines that are adjacent in --members.
"""
from nodes import *

COUNT, (A, B) = 22, ((9, 10) if "control" in sys.argv else (9, 12))
sh = lambda text: subprocess.run(text, shell=True, check=True)
homes = [subprocess.Popen("unshare -n sleep 400".split()) for _ in range(COUNT)]
atexit.register(lambda: [home.kill() for home in homes])
time.sleep(0.5)
inside, mac = lambda i: f"nsenter -t {homes[i].pid} -n", lambda i: f"02:00:00:00:00:{i + 1:02x}"
sh("ip link add br0 up type bridge")
for i, home in enumerate(homes):
    sh(
        f"ip link add p{i} type veth peer name eth0 address {mac(i)} netns {home.pid} && ip link set p{i} master br0 up"
    )
    subprocess.run(
        [*inside(i).split(), "ip", "-batch", "-"],
        check=True,
        text=True,
        input=f"address add 10.9.0.{i + 1}/24 dev eth0\nlink set eth0 up\nlink set lo up\n"
        + "".join(
            f"neigh replace 10.9.0.{j + 1} lladdr {mac(j)} dev eth0 nud permanent\n"
            for j in range(COUNT)
        ),
    )


class Apart(Job):
    def start(self, *machines):
        members = [f"10.9.0.{i + 1}:7000" for i in self.all]
        for i in machines:
            words = (
                *inside(i).split(),
                SBX,
                "node",
                "--members",
                ",".join(members),
                "--self",
                members[i],
                "--store",
                work / f"s{i}",
                *self.words,
            )
            self.nodes[i] = subprocess.Popen(
                list(map(str, words)), stdout=open(work / "log", "a"), stderr=subprocess.STDOUT
            )


program = client(
    """
u, halo, grid = np.zeros((1, 8, 8)), np.zeros((1, 8, 8)), comm.Create_cart((7, 3), periods=(True, True))
def step(n):
    for axis in 0, 1:
        for way in 1, -1:
            source, to = grid.Shift(axis, way); grid.Sendrecv(u, to, recvbuf=halo, source=source)
    np.add(halo, 1, out=u)
with sbx.exit_on_error(), sbx.Run(comm, steps=300, compress="lossless", checkpoint_folder=out, checkpoint_every_steps=50, checkpoint_fingerprint="count", progress=False) as run:
    run.protect_field("u", u, (comm.size, 8, 8), ((comm.rank, 0, 0), u.shape))
    run.solve(step, lambda: float(np.sum(u * u)), after_step=lambda n: time.sleep(0.02))
assert (u == 300).all()
"""
)
job = Apart(
    COUNT, 21, 1, *program, flags=["--timeout", 2, "--stall-timeout", 8, "--max-failures", 3]
)
job.saved(100)
sh(f"{inside(A)} ip neigh replace 10.9.0.{B + 1} lladdr 02:00:00:00:01:01 dev eth0 nud permanent")
cut = time.monotonic()
code = job.end(limit_s=150)
starts = sorted({line for line in log() if "starting incarnation" in line})
print(*starts, sep="\n")
verdict(
    code == 0,
    f"exit {code}, {time.monotonic() - cut:.0f} s after the cut, and after {len(starts)} restarts",
)
