"""Several machines on one host: a network namespace each, on a bridge, with capped links.

The namespaces have no names and no route to the host. Each lives as long as a process that reads
a pipe from us, so rigs never collide, and one that is killed leaves nothing behind. A user who is
not root gets them inside a user namespace.
"""
import contextlib
import os
import secrets
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from pathlib import Path

BUILD = Path(os.environ.get("SBX_BUILD", Path(__file__).resolve().parents[1] / "build")).resolve()
PORT = 7000
MTU = 9000
# An idle link saves up a burst, which a short step then gets for free; so it is kept small.
BURST_S = 200e-6
LEAST_BURST_BYTES = 2 * (MTU + 14)
# Deep enough to drop nothing, as a supercomputer's network drops nothing.
QUEUE_BYTES = 64 << 20

Command = Sequence[str | Path]


class RigError(RuntimeError):
    pass


def run_benchmark(main: Callable[[], bool]) -> None:
    """Runs `main`, which returns whether every answer was right, and exits with 0 only then."""
    try:
        sys.exit(0 if main() else "a run broke its limits")
    except RigError as error:
        sys.exit(str(error))


class Rig:
    """A context manager. A rate is in bytes a second for each machine, each way; None is no cap."""

    def __init__(self, machines: int, rate: float | None = None) -> None:
        self.machines = machines
        self._holders: list[subprocess.Popen[bytes]] = []
        self._started: list[subprocess.Popen[bytes]] = []
        self._user = [] if os.geteuid() == 0 else ["--user", "--preserve-credentials"]
        try:
            self._hub = self._hold(["unshare", "--net", *(self._user and ["--map-root-user"])])
            self._hosts = [self._hold([*self._enter(self._hub), "unshare", "--net"])
                           for _ in range(machines)]
            self._wire()
            self.set_rate(rate)
        except BaseException:
            self.close()
            raise

    def __enter__(self) -> "Rig":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        for holder in self._holders:
            _send(signal.SIGKILL, _processes_beside(holder.pid))
            holder.communicate()
        self._holders = []
        for process in self._started:
            process.kill()
            process.wait()

    @staticmethod
    def address(machine: int) -> str:
        return f"10.200.{machine // 250}.{machine % 250 + 1}"

    def set_rate(self, rate: float | None, machines: Iterable[int] | None = None,
                 incoming: bool = True) -> None:
        """Caps the links of these machines, or of all. It may be called during a run."""
        qdisc = "pfifo limit 100000"
        if rate is not None:
            burst = max(LEAST_BURST_BYTES, round(rate * BURST_S))
            qdisc = f"tbf rate {round(8 * rate)}bit burst {burst} limit {QUEUE_BYTES}"
        chosen = list(range(self.machines) if machines is None else machines)
        if incoming:
            lines = [f"qdisc replace dev port{machine} root {qdisc}" for machine in chosen]
            self._batch(self._hub, "tc", lines)
        for machine in chosen:
            self._batch(self._hosts[machine], "tc", [f"qdisc replace dev eth0 root {qdisc}"])

    def cut(self, machine: int) -> None:
        """Loses the machine's packets, both ways, without its interface going down."""
        self._batch(self._hub, "ip", [f"link set port{machine} nomaster"])

    def heal(self, machine: int) -> None:
        self._batch(self._hub, "ip", [f"link set port{machine} master hub"])

    def lose(self, machine: int, percent: int) -> None:
        """Loses this share of the packets that come to the machine, at random."""
        chain = ("chain input { type filter hook input priority 0; iifname eth0 "
                 f"numgen random mod 100 < {percent} drop; }};") if percent else ""
        subprocess.run([*self._enter(self._hosts[machine]), "/sbin/nft",
                        f"add table ip loss; delete table ip loss; table ip loss {{ {chain} }}"],
                       check=True)

    def bytes_sent(self) -> int:
        """On all links, so far."""
        return sum(int(Path(f"/proc/{host}/net/dev").read_text().split("eth0:")[1].split()[8])
                   for host in self._hosts)

    def processes(self, machine: int) -> list[int]:
        return _processes_beside(self._hosts[machine])

    def signal(self, machine: int, number: int) -> None:
        """Signals all that runs on the machine: SIGKILL is a crash, and SIGSTOP a pause."""
        _send(number, self.processes(machine))

    @contextlib.contextmanager
    def slowed(self, machine: int, factor: float) -> Iterator[None]:
        """Lets the machine's processes run for 1 / factor of the time, in slices of 0.5 ms."""
        done = threading.Event()

        def throttle() -> None:
            while not done.is_set():
                pids = self.processes(machine)
                for _ in range(500):
                    begin = time.perf_counter()
                    time.sleep(500e-6)
                    _send(signal.SIGSTOP, pids)
                    time.sleep((factor - 1) * min(time.perf_counter() - begin, 1e-3))
                    _send(signal.SIGCONT, pids)

        thread = threading.Thread(target=throttle)
        thread.start()
        try:
            yield
        finally:
            done.set()
            thread.join()

    def start(self, machine: int, command: Command, log: Path | None = None,
              env: Mapping[str, str] | None = None) -> "subprocess.Popen[bytes]":
        """Starts a command on the machine. Its output is added to `log`, or else goes to ours."""
        with contextlib.ExitStack() as files:
            output = files.enter_context(open(log, "ab")) if log else None
            process = subprocess.Popen(
                [*self._enter(self._hosts[machine]), "setpriv", "--pdeathsig", "KILL", *command],
                stdin=subprocess.DEVNULL, stdout=output, stderr=output,
                env={**os.environ, **(env or {})})
        self._started.append(process)
        return process

    def _enter(self, holder: int) -> list[str]:
        return ["nsenter", "--target", str(holder), "--net", *self._user]

    def _hold(self, unshare: list[str]) -> int:
        holder = subprocess.Popen([*unshare, "sh", "-c", "echo; exec cat"], start_new_session=True,
                                  stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        if not (holder.stdout and holder.stdout.readline()):
            holder.communicate()
            raise RigError("network namespaces are not allowed here")
        self._holders.append(holder)
        return holder.pid

    def _wire(self) -> None:
        lines = ["link add hub type bridge", "link set hub up"]
        for m, host in enumerate(self._hosts):
            lines += [f"link add port{m} mtu {MTU} type veth peer eth0 mtu {MTU} netns {host}",
                      f"link set port{m} master hub up"]
        self._batch(self._hub, "ip", lines)
        for m, host in enumerate(self._hosts):
            # The host's choice of congestion control must not change the figures.
            self._batch(host, "ip", [
                "link set lo up", "link set eth0 addrgenmode none up",
                f"address add {self.address(m)}/16 dev eth0 noprefixroute",
                "route add 10.200.0.0/16 dev eth0 congctl cubic"])

    def _batch(self, holder: int, tool: str, lines: list[str]) -> None:
        result = subprocess.run([*self._enter(holder), f"/sbin/{tool}", "-batch", "-"],
                                input="\n".join(lines) + "\n", text=True, capture_output=True)
        if result.returncode != 0:
            raise RigError(f"{tool} failed on the rig: {result.stderr.strip()}")


class Job:
    """An MPI program under `sbx node` on each machine of a rig.

    Machine M has its store in FOLDER/storeM and, unless `echo` is set, its output in
    FOLDER/nodeM.log. A second job on the same folder resumes the first.
    """

    def __init__(self, rig: Rig, folder: Path, ranks: int, program: Command,
                 node_options: Command = (), env: Mapping[str, str] | None = None,
                 echo: bool = False, build: Path = BUILD) -> None:
        self.rig, self.folder = rig, folder
        self._env, self._echo, self._build = env, echo, build
        folder.mkdir(parents=True, exist_ok=True)
        secret = folder / "secret"
        secret.touch(mode=0o600)
        secret.write_text(secrets.token_hex(32))
        self._members = [f"{rig.address(m)}:{PORT}" for m in range(rig.machines)]
        self._arguments: Command = ["--members", ",".join(self._members), "--ranks", str(ranks),
                                    "--secret-file", secret, *node_options, "--", *program]
        self.nodes: dict[int, subprocess.Popen[bytes]] = {}
        for machine in range(rig.machines):
            self.start_node(machine)

    def start_node(self, machine: int) -> None:
        command: Command = [self._build / "bin/sbx", "node", "--self", self._members[machine],
                            "--store", self.folder / f"store{machine}", *self._arguments]
        log = None if self._echo else self.log(machine)
        self.nodes[machine] = self.rig.start(machine, command, log, self._env)

    def log(self, machine: int) -> Path:
        return self.folder / f"node{machine}.log"

    def kill(self, machine: int) -> None:
        """Crashes the machine. `wait` leaves it out, unless `start_node` brings it back."""
        self.rig.signal(machine, signal.SIGKILL)
        self.nodes.pop(machine).wait()

    def wait(self, timeout_s: float) -> None:
        """Returns once every node has exited 0. Otherwise kills the rest and raises RigError."""
        deadline = time.monotonic() + timeout_s
        while True:
            codes = {machine: node.poll() for machine, node in self.nodes.items()}
            if all(code == 0 for code in codes.values()):
                return
            failed = [machine for machine, code in codes.items() if code]
            if failed or time.monotonic() > deadline:
                break
            time.sleep(0.02)
        for machine in list(self.nodes):
            self.kill(machine)
        cause = f"node {failed[0]} exited {codes[failed[0]]}" if failed else "the job timed out"
        tails = [f"{log.name}: {line}" for log in sorted(self.folder.glob("node*.log"))
                 for line in log.read_text(errors="replace").splitlines()[-3:]]
        raise RigError("\n".join([cause, *tails]))


def _processes_beside(holder: int) -> list[int]:
    """The other processes in the holder's network namespace."""
    def namespace(pid: int) -> str | None:
        try:
            return os.readlink(f"/proc/{pid}/ns/net")
        except OSError:
            return None

    own = namespace(holder)
    pids = (int(name) for name in os.listdir("/proc") if name.isdigit())
    return [pid for pid in pids if own and pid != holder and namespace(pid) == own]


def _send(number: int, pids: Iterable[int]) -> None:
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)
