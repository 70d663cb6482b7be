"""The four ways to start a job. Machine N is called machineN, and keeps its disk between jobs."""
import json
import secrets
import subprocess
from collections.abc import Callable, Collection, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from bench.rig import BUILD, PORT, Rig
from tests.faults.harness import processes

SBX = str(BUILD / "bin/sbx")
LAUNCHER = -1  # stands for a machine where one process starts them all
# For a `Run` that follows a job whose machines each had their own --out, at other paths.
TO_A_SHARED_OUT = {"SBX_FOLDER": "moved"}
MPIRUN_ENVIRONMENT = {
    "OMPI_ALLOW_RUN_AS_ROOT": "1", "OMPI_ALLOW_RUN_AS_ROOT_CONFIRM": "1",
    "OMPI_MCA_rmaps_base_oversubscribe": "1", "OMPI_MCA_hwloc_base_binding_policy": "none",
    "OMPI_MCA_mpi_yield_when_idle": "1", "OMPI_MCA_pml": "ob1", "OMPI_MCA_btl": "self,vader",
    "OMPI_MCA_btl_vader_single_copy_mechanism": "none", "OMPI_MCA_oob_tcp_if_include": "lo",
}


@dataclass
class Site:
    """Where a scenario's disks are. It outlasts the jobs."""

    root: Path
    shared_out: bool = False
    same_store: dict[int, int] = field(default_factory=dict)  # machines that are given another's

    def store(self, machine: int) -> Path:
        return self.root / f"disks/stores/machine{self.same_store.get(machine, machine)}"

    def out(self, machine: int) -> Path:
        return self.root / "disks/outs" / ("shared" if self.shared_out else f"machine{machine}")

    @property
    def archive(self) -> Path:
        return self.root / "disks/archive"

    def stores(self) -> list[Path]:
        return sorted(self.root.glob("disks/stores/*"))

    def outs(self) -> list[Path]:
        return sorted(self.root.glob("disks/outs/*"))


@dataclass
class Job:
    site: Site
    program: Callable[[Path], list[str]]  # from --out to the command
    machines: Sequence[int]  # the last are the spares
    ranks: int
    spares: int
    options: Sequence[str]
    environment: dict[str, str]
    rig: Rig | None = None
    machine_environments: dict[int, dict[str, str]] = field(default_factory=dict)
    wrappers: dict[int, list[str]] = field(default_factory=dict)  # go before a machine's program
    tag: str = field(default_factory=lambda: secrets.token_hex(8))
    running: dict[int, subprocess.Popen[bytes]] = field(default_factory=dict)

    def start(self, machines: Collection[int] | None = None) -> None:
        """Gives the command, which is the same every time."""
        with open(self.site.root / "launcher.log", "ab") as log:
            self.running[LAUNCHER] = subprocess.Popen(
                self._tagged(self.command()), stdin=subprocess.DEVNULL, stdout=log, stderr=log,
                start_new_session=True)

    def command(self) -> list[str]:
        raise NotImplementedError

    def processes(self, machines: Collection[int] | None = None) -> list[processes.Process]:
        return processes.find(self.tag, machines)

    def crash(self, machines: Collection[int] | None = None) -> None:
        processes.crash(self.tag, machines)
        for machine in [m for m in self.running if machines is None or m in machines]:
            process = self.running.pop(machine)
            process.kill()
            process.wait()

    def exit_codes(self) -> dict[int, int | None]:
        """Of what was started and not crashed."""
        return {machine: process.poll() for machine, process in self.running.items()}

    def status(self) -> list[dict[str, Any]]:
        status = subprocess.run([SBX, "status", "--json", self.site.store(0).parent],
                                capture_output=True)
        return list(json.loads(status.stdout or "[]"))

    def in_touch(self) -> bool:
        """Whether all that is still running will hear of the job's end."""
        return True

    def _tagged(self, command: list[str], machine: int = LAUNCHER) -> list[str]:
        variables = {**self.environment, **self.machine_environments.get(machine, {}),
                     processes.TAG: self.tag}
        return ["env", *(f"{name}={value}" for name, value in variables.items()), *command]

    def _shape(self) -> list[str]:
        return [f"--ranks={self.ranks}", f"--spares={self.spares}", *self.options]


class Nodes(Job):
    """`sbx node` in a network namespace for each machine."""

    def start(self, machines: Collection[int] | None = None) -> None:
        assert self.rig
        secret = self.site.root / "secret"
        if not secret.exists():
            secret.touch(mode=0o600)
            secret.write_text(secrets.token_hex(32))
        members = {machine: f"{Rig.address(machine)}:{PORT}" for machine in self.machines}
        for machine in self.machines if machines is None else machines:
            name = f"machine{machine}"
            join = [] if machine in members else ["--join"]
            command = [f"SBX_MACHINE={name}", SBX, "node", "--members", ",".join(members.values()),
                       "--self", f"{Rig.address(machine)}:{PORT}", *join,
                       "--machine", name, f"--secret-file={secret}",
                       f"--store={self.site.store(machine)}", *self._shape(), "--",
                       *self.wrappers.get(machine, []), *self.program(self.site.out(machine))]
            self.running[machine] = self.rig.start(machine, self._tagged(command, machine),
                                                   self.site.root / f"{name}.log")

    def in_touch(self) -> bool:
        stores = [str(self.site.store(m)) for m, code in self.exit_codes().items() if code is None]
        nodes = [node for node in self.status() if node["store"] in stores]
        return (len(nodes) == len(stores) and len({node.get("incarnation") for node in nodes}) <= 1
                and all(node["state"] in ("running", "standby", "drained") for node in nodes))


class Run(Job):
    def command(self) -> list[str]:
        self.site.shared_out = True
        return [SBX, "run", f"--machines={len(self.machines) - self.spares}", *self._shape(),
                f"--store={self.site.store(0).parent}", "--", *self.program(self.site.out(0))]


class Mpirun(Job):
    def command(self) -> list[str]:
        # A killed mpirun leaves its files behind, and two that start at once race to make them.
        scratch = self.site.root / f"mpirun-{self.tag[:4]}"
        scratch.mkdir(exist_ok=True)
        command = ["env", *(f"{name}={value}" for name, value in MPIRUN_ENVIRONMENT.items()),
                   f"OMPI_MCA_orte_tmpdir_base={scratch}",
                   f"OMPI_MCA_btl_vader_backing_directory={scratch}", "mpirun.openmpi"]
        for place, machine in enumerate(self.machines):
            count = len(range(place, self.ranks, len(self.machines)))
            command += ["-n", str(count), "env", f"SBX_MACHINE=machine{machine}",
                        f"SBX_STORE={self.site.store(machine)}",
                        *self.program(self.site.out(machine)), ":"]
        return command[:-1]


class Supervise(Mpirun):
    def command(self) -> list[str]:
        return [SBX, "supervise", *self.options, "--", *super().command()]
