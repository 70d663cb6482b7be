"""During the run a firewall comes up on one of four machines, which lets only the node's port
through. A spare is idle. The ranks on that machine can reach nobody, so the job must restart
without it and finish. With `control` the firewall blocks the node's port too.
"""
from nodes import *

sh = lambda text: subprocess.run(text, shell=True, check=True)
homes = [subprocess.Popen("unshare -n sleep 200".split()) for _ in range(5)]
atexit.register(lambda: [home.kill() for home in homes])
time.sleep(0.3)
inside = lambda i: f"nsenter -t {homes[i].pid} -n"
sh("ip link add br0 up type bridge")
for i, home in enumerate(homes):
    sh(
        f"ip link add p{i} type veth peer name eth0 netns {home.pid} && ip link set p{i} master br0 up && {inside(i)} sh -c "
        f"'ip address add 10.9.0.{i + 1}/24 dev eth0; ip link set eth0 up; ip link set lo up'"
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


job = Apart(5, 4, 1, *client(SERIES), 500, flags=["--timeout", 1, "--stall-timeout", 3])
job.saved(200)
atexit.register(job.nodes.pop(2).kill)
allowed = "" if "control" in sys.argv else "tcp dport 7000 accept; tcp sport 7000 accept;"
sh(
    f"{inside(2)} nft 'table ip wall {{ chain in {{ type filter hook input priority 0; policy drop; iif lo accept; {allowed} }}; }}'"
)
code = job.end(limit_s=110)
verdict(code == 0, f"exit {code}")
