"""Hosts for mpirun. Each has its own network, name, /dev/shm, TMPDIR and disk, and a remote shell that is no child of mpirun. Not a case."""
from _cluster import *
import socket
import threading

MPICH = Path(os.environ.get("SBX_MPICH_PREFIX") or f"{PREFIX}-mpich")
CLIENT = f'''#!{sys.executable} -S
import socket, sys
words = [word for word in sys.argv[1:] if word != "-x"]
s = socket.socket(socket.AF_UNIX)
s.connect("{work}/shell.socket")
socket.send_fds(s, [" ".join(words).encode()], [0, 1, 2])
sys.exit(int(s.recv(9) or 255))
'''


class Hosts(Cluster):
    def __init__(self, count):
        super().__init__(count)
        self.down, self.login = set(), {i: {} for i in self.all}
        Path("ssh").write_text(CLIENT), Path("ssh").chmod(0o700), Path("tmp").mkdir()
        Path("hosts").write_text("127.0.0.1 localhost\n" + "".join(f"10.9.0.{i + 1} host{i}\n" for i in self.all))
        for i in self.all:
            sh(f"mkdir /dev/shm/{i} tmp{i}")
        self.server = socket.socket(socket.AF_UNIX)
        self.server.bind("shell.socket"), self.server.listen()
        threading.Thread(target=self.serve, daemon=True).start()

    def on(self, i, command, **streams):
        setup = (f"hostname host{i}; mount --bind hosts /etc/hosts; mount --bind disk{i} local; mount --bind tmp{i} tmp; "
                 f"mount --bind /dev/shm/{i} /dev/shm")
        environment = {"PATH": os.environ["PATH"], "HOME": str(work), "TMPDIR": f"{work}/tmp", "OMP_NUM_THREADS": "1", "OPENBLAS_NUM_THREADS": "1",
                       "UCX_TLS": "tcp,self", "UCX_NET_DEVICES": "eth0", "SBX_STORE": f"{work}/local/store"} | self.login[i]
        return subprocess.Popen([*self.inside(i).split(), "unshare", "-u", "-m", "-i", "sh", "-c", f"{setup}; mount -t sysfs none /sys; {command}"],
                                env=environment, cwd=work, start_new_session=True, **streams)

    def serve(self):
        while True:
            threading.Thread(target=self.session, args=self.server.accept()[:1], daemon=True).start()

    def session(self, client):
        text, files, _, _ = socket.recv_fds(client, 1 << 16, 3)
        host, command = text.decode().split(" ", 1)
        i = int(host.removeprefix("host"))
        shell = None if i in self.down else self.on(i, command, stdin=files[0], stdout=files[1], stderr=files[2])
        for file in files:
            os.close(file)
        code = shell.wait() if shell else 255
        with client, contextlib.suppress(OSError):
            client.send(str(code if code >= 0 else 255).encode())

    def mpirun(self, mpich, hosts, program, supervised=True, flags=(), ranks=None):
        names = ",".join(f"host{i}" for i in hosts)
        launcher = (["mpirun.mpich", "-launcher", "ssh", "-launcher-exec", work / "ssh", "-hosts", names] if mpich else
                    ["mpirun", "-q", "--allow-run-as-root", "--bind-to", "none", "--oversubscribe", "--mca", "plm_rsh_agent", work / "ssh", "--mca", "plm_rsh_no_tree_spawn", 1,
                     "--mca", "mpi_yield_when_idle", 1, "--mca", "pml", "ob1", "--mca", "btl", "self,tcp", "--host", names])
        words = [*[(MPICH if mpich else PREFIX) / "bin/sbx", "supervise", *flags, "--"] * supervised, *launcher, "-n", ranks or len(hosts), *program]
        self.nodes = {0: self.on(hosts[0], "exec " + " ".join(map(str, words)), stdin=subprocess.DEVNULL, stdout=open("log", "w"), stderr=subprocess.STDOUT)}

    def named(self, name, *hosts):
        found = []
        for pid in self.pids(*hosts):
            with contextlib.suppress(OSError):
                found += [pid] * Path(f"/proc/{pid}/comm").read_text().startswith(name)
        return found

    def lose(self, i):
        while pids := self.pids(i):
            self.send(signal.SIGSTOP, pids), self.send(signal.SIGKILL, pids), time.sleep(0.02)
