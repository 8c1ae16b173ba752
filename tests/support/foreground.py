"""A cluster made of the foreground commands, as on separate machines, but all on this one."""

import contextlib
import shutil

import psutil

from medoid.catalog.etcd import Etcd
from medoid.cli.launcher.planning import record
from medoid.cli.launcher.ports import choosing_ports
from medoid.client.layout import Home, Layout, Slot
from medoid.net.peers import open_session
from medoid.net.security import load_security
from tests.support.cluster import MEDOID, clean_env, eventually, run_medoid, start_server


class Machines:
    """Machine i has ports for an etcd member, a coordinator and up to three nodes."""

    def __init__(self, folder, count=4, host="127.0.0.1"):
        self.folder, self.host = folder, host
        self.processes = {}
        self._reservation = Home(folder)
        with choosing_ports(self._reservation) as ports:
            self.ports = {
                (role, i): ports.take("etcd")
                for role in ("etcd", "coordinator", "node")
                for i in range(count)
            }
            record(
                self._reservation, Layout(slots=[Slot("", "etcd", "", port) for port in self.ports.values()])
            )
        run_medoid("certs", folder / "certs", host, env=clean_env())
        self.credentials = folder / "certs" / host
        self.members = [0, 1, 2]
        self.recovery = ["--recovery", folder / "recovery"]

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for role, i in list(self.processes):
            self.kill(role, i)
        self._reservation.record.unlink()
        shutil.rmtree(self.folder / "data", ignore_errors=True)

    def address(self, role, i):
        return f"{self.host}:{self.ports[role, i]}"

    def data_dir(self, role, i):
        return self.folder / "data" / f"{role}-{i}"

    def log(self, role, i):
        return (self.folder / f"{role}-{i}.log").read_text()

    def env(self, scheme="https", coordinators=(0, 1, 2)):
        return clean_env() | {
            "MEDOID_URL": ",".join(f"{scheme}://{self.address('coordinator', i)}" for i in coordinators),
            "MEDOID_TOKEN": (self.credentials / "secret").read_text(),
            "MEDOID_CA": str(self.credentials / "ca.pem"),
        }

    def start(self, role, i, *more):
        """An option among `more` takes the place of the usual one."""
        members = ",".join(self.address("etcd", member) for member in self.members)
        coordinators = ",".join(self.address("coordinator", each) for each in range(3))
        own = {
            "etcd": ["--members", members, "--data-dir", self.data_dir(role, i)],
            "coordinator": ["--etcd", members, "--machine", f"m{i}", *self.recovery],
            "node": [
                "--coordinators",
                coordinators,
                "--machine",
                f"m{i}",
                "--data-dir",
                self.data_dir(role, i),
            ],
        }[role]
        own = [word for pair in zip(own[::2], own[1::2], strict=True) if pair[0] not in more for word in pair]
        place = ["--credentials", self.credentials, "--host", self.host, "--port", self.ports[role, i]]
        with (self.folder / f"{role}-{i}.log").open("a") as log:
            command = list(map(str, [*MEDOID, role, *own, *place, *more]))
            self.processes[role, i] = start_server(command, log, clean_env())
        return self.processes[role, i]

    def kill(self, role, i):
        """kill -9, and wait until its children have let go of their ports too."""
        process = self.processes.pop((role, i))
        children = psutil.Process(process.pid).children() if process.poll() is None else []
        process.kill()
        process.wait()
        for child in children:
            eventually(lambda child=child: _is_gone(child), what="a child to die with its parent")

    @contextlib.asynccontextmanager
    async def etcd(self):
        async with open_session(load_security(self.credentials, tls=True)) as session:
            yield Etcd([f"https://{self.address('etcd', i)}" for i in self.members], session)


def _is_gone(process):
    try:
        return process.status() == psutil.STATUS_ZOMBIE and process.num_threads() <= 1
    except psutil.NoSuchProcess:
        return True
