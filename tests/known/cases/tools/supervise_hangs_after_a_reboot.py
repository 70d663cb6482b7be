"""`sbx supervise` runs an MPICH job on three hosts. One host dies, and refuses logins for 3 s as it reboots.

The job must go on, or at least end (L1, L5, L15). Its stall timeout is 3 s. In the control the host is back at once.
The script asks only for further saves, since MPICH 4.0.2 over TCP can hang in MPI_Finalize by itself."""
from _hosts import *

hosts = Hosts(3)
problem((32, 24, 24), 1000000)
hosts.mpirun(True, hosts.all, wave("compress=off", "checkpoint_every_steps=100", program=MPICH / "bin/sbx-wave"), flags=("--stall-timeout", 3))
hosts.saved(100)
hosts.down = set() if CONTROL else {2}
hosts.lose(2)
hosts.sleep(3)
hosts.down, back = set(), time.time()
goes_on = lambda: any(event["time"] > back for event in hosts.events("checkpoint_saved"))
hosts.until(lambda: goes_on() or time.time() > back + 40)
hosts.show()
starts, code = hosts.log().count("running it again") + 1, hosts.nodes[0].poll()
verdict(goes_on() or bool(code), f"after {starts} starts the job " + ("goes on" if goes_on() else "has hung for 40 s" if code is None else f"has ended with {code}"))
