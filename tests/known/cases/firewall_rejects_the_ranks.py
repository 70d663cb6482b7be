"""One of three machines has a firewall that rejects new connections to any port but the node's. A
spare is idle, so the job should go on without that machine. It ends with 70. With `control` the
firewall rejects the packets of open connections too, which leaves a trace.
"""
from nodes import *


def sh(line):
    subprocess.run(line, shell=True, check=True)


def inside(machine):
    return f"nsenter -t {homes[machine].pid} -n"


class Apart(Job):
    def start(self, *machines):
        members = [f"10.9.0.{i + 1}:7000" for i in self.all]
        for i in machines:
            node = SBX, "node", "--members", ",".join(members), "--self", members[i]
            words = *inside(i).split(), *node, "--store", work / f"s{i}", *self.words
            self.nodes[i] = subprocess.Popen(
                list(map(str, words)), stdout=open(work / "log", "a"), stderr=subprocess.STDOUT
            )


homes = [
    subprocess.Popen(["unshare", "-n", "sh", "-c", "echo; exec sleep 200"], stdout=subprocess.PIPE)
    for _ in range(4)
]
atexit.register(lambda: [home.kill() for home in homes])
sh("ip link add br0 up type bridge")
for i, home in enumerate(homes):
    home.stdout.readline()
    sh(f"ip link add p{i} up master br0 type veth peer name eth0 netns {home.pid}")
    for words in (f"address add 10.9.0.{i + 1}/24 dev eth0", "link set eth0 up", "link set lo up"):
        sh(f"{inside(i)} ip {words}")

RESET = "reject with tcp reset"
which = "meta l4proto tcp" if "control" in sys.argv else "tcp flags == syn"
rules = f"iif lo accept; tcp dport 7000 accept; tcp sport 7000 accept; {which} {RESET};"
chain = f"chain in {{ type filter hook input priority 0; {rules} }};"
sh(f"{inside(2)} nft 'table ip wall {{ {chain} }}'")
job = Apart(4, 3, 1, *client(SERIES), 10, flags=["--timeout", 1, "--stall-timeout", 1])
atexit.register(job.nodes.pop(2).kill)
code = job.end(limit_s=50)
verdict(code == 0, f"exit {code}")
