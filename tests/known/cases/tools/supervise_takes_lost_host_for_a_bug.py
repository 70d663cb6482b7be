"""`sbx supervise` runs an Open MPI job on three hosts. One host dies, and refuses logins for 15 s as it reboots.

A lost machine counts as 1/8 of the five failures that a job may have, so the job must go on (L7, L15). In the control the host is back at once."""
from _hosts import *

hosts = Hosts(3)
problem((32, 24, 24), 1000000)
hosts.mpirun(False, hosts.all, wave("compress=off", "checkpoint_every_steps=100", program=WAVE), flags=("--stall-timeout", 3))
hosts.saved(100)
hosts.down = set() if CONTROL else {2}
hosts.lose(2)
hosts.sleep(15)
hosts.down, back = set(), time.time()
goes_on = lambda: any(event["time"] > back for event in hosts.events("checkpoint_saved"))
hosts.until(lambda: goes_on() or time.time() > back + 40)
hosts.show()
starts, code = hosts.log().count("running it again") + 1, hosts.nodes[0].poll()
verdict(goes_on(), f"after {starts} starts the job " + ("goes on" if goes_on() else "has hung for 40 s" if code is None else f"has ended with {code}"))
