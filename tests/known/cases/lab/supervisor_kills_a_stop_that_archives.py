"""Under `sbx supervise`, as in examples/job.sbatch, a stop saves, archives and gives 75.

At full size 4,096 ranks write to the archive in 16 waves, and the four ranks on the supervisor's host are only in the
first four. The other 560 GB take 280 s at 2 GB/s, or 4.7 stall timeouts. Here the timeout is 3 s, and the archive takes
14 s. The supervisor's host has rank 0, which is soon done since its box has no receivers.
With `control` that host has three of the four ranks."""
from _rig import *

GRID, RANKS, HERE, TIMEOUT_S, COPY_S = [64, 16, 16], 4, 3 if CONTROL else 1, 3, 14
STEPS, RECEIVERS = 4000, 2400
archive, hosts = HOME / "archive", Cluster(2, RANKS, 0, [], apart=2)
os.mkfifo(HOME / "orders")
(HOME / "agent").write_text(f'#!/bin/sh\nshift; echo "$*" > {HOME}/orders\n')
(HOME / "agent").chmod(0o755)


def on_host(host, line):
    """It has its own network, processes, /tmp and /dev/shm, and shares only HOME."""
    own = (f"hostname host{host}; mount -t tmpfs none /tmp; mkdir /tmp/h; mount --bind {HOME} /tmp/h; mount -t tmpfs none /dev/shm; "
           f"mkdir {HOME}; mount --bind /tmp/h {HOME}; cd {HOME}; export SBX_STORE=/tmp/store; ")
    return [*hosts.enter(host), *"unshare -muipf --kill-child --mount-proc sh -c".split(), own + line]


def other_host():
    while True:
        line = (HOME / "orders").read_text() + "\nsleep 600"
        subprocess.Popen(on_host(1, line), env={"PATH": os.environ["PATH"], "OMP_NUM_THREADS": "1"})


threading.Thread(target=other_host, daemon=True).start()
receivers = [[20.0 * (16 + i % 48), 20.0 * (i // 48 % 16), 20.0 * (i // 768)] for i in range(RECEIVERS)]
program = wave(GRID, 10**6, archive=str(archive), receivers_m=receivers, snapshot_every_steps=STEPS, layout="slabs", positions="nearest")
disk = shared_disk(archive, 4 * STEPS * RECEIVERS / COPY_S)
line = (f"{SBX} supervise --stall-timeout {TIMEOUT_S} -- mpirun -q --allow-run-as-root --bind-to none --mca mpi_yield_when_idle 1 "
        f"--mca btl self,vader,tcp --mca btl_vader_single_copy_mechanism none --mca plm_rsh_agent {HOME}/agent "
        f"{' '.join(f'-x {name}={value}' for name, value in disk.items())} "
        f"--host {hosts.host(0)}:{HERE},{hosts.host(1)}:{RANKS - HERE} -n {RANKS} {' '.join(map(str, program))} & "
        f"until [ -e out/state_{STEPS}.npy ]; do sleep 0.1; done; echo stopping; kill -USR1 $!; wait $!")
with open(HOME / "log", "w") as log:
    process = subprocess.Popen(on_host(0, line), stdin=subprocess.DEVNULL, stdout=log, stderr=log)
is_killed = lambda: "no progress" in (HOME / "log").read_text()
while process.poll() is None and time.time() < BEGAN + 150 and not is_killed():
    time.sleep(0.2)
print(*[line for line in (HOME / "log").read_text().splitlines() if "exit code 75 of" not in line][-6:], sep="\n")
end = "the supervisor took the stop for a stall" if is_killed() else f"exit {process.poll()}"
verdict(process.poll() == 75 and not is_killed(), f"{end}; the archive has {bytes_read_and_written()[1] / 1e6:.0f} MB written, "
        f"and {len(list(archive.rglob('*.manifest')))} manifests")
