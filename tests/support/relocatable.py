"""A local cluster whose one coordinator runs in the foreground, with any recovery location.

With none, it leaves what release 0.6.0 would have left: see `no_location`.
"""

import asyncio
import socket
import subprocess
import sys

from medoid.cli.launcher.planning import Wishes, plan
from medoid.client.discovery import connect
from medoid.coordinator.data.fencing.location import CHOSEN
from medoid.errors import Unavailable
from tests.support import no_location
from tests.support.cluster import MEDOID, Cluster, eventually

_OWN = {"coordinator", "coordinator-0"}


def _listens(port):
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


class Relocatable(Cluster):
    def __init__(self, folder):
        super().__init__(folder)
        self._coordinator = None

    def begin(self, nodes=3):
        """With no location, and a catalog that has never had one."""
        super().up(nodes=nodes, coordinators=1)
        super().wipe("coordinator", "node", "etcd")
        self.home.recovery = None
        self.env |= {"MEDOID_URL": self.urls[0], "MEDOID_TOKEN": self.token}
        return self.up()

    def relocate(self, folder):
        """Restart the coordinator with that location."""
        self.kill("coordinator")
        if self.home.recovery is None:
            asyncio.run(self._forget_choice())
        self.home.recovery = folder
        self.start("coordinator")
        eventually(self._answering, what="the coordinator")

    async def _forget_choice(self):
        async with self.etcd() as store:
            await store.txn((), [CHOSEN.delete_under("")])

    def up(self, **options):
        if options:
            plan(self.home, Wishes(**options))
        self.start("etcd", "coordinator", "node")
        everyone = {slot.name for slot in self.slots("node", "coordinator")}
        eventually(lambda: self._answering() >= everyone, what="the nodes")
        return self

    def transport(self, token=None):
        """The launcher does not know that the coordinator runs, and its own would give up early."""
        return connect(self.urls, token or self.token)

    def down(self):
        self.kill("coordinator", "node", "etcd")

    def start(self, *targets):
        if others := set(targets) - _OWN:
            super().start(*others)
        if _OWN & set(targets) and self._coordinator is None:
            (slot,), members = self.slots("coordinator"), self.slots("etcd")
            options = {
                "credentials": self.home.credentials,
                "host": "127.0.0.1",
                "port": slot.port,
                "name": slot.name,
                "machine": slot.machine,
                "etcd": ",".join(f"127.0.0.1:{member.port}" for member in members),
                "recovery": self.home.recovery or self.dir / no_location.FOLDER,
            }
            program = MEDOID if self.home.recovery else [sys.executable, "-P", no_location.__file__]
            command = [*program, "coordinator", *(f"--{name}={to}" for name, to in options.items())]
            with self.home.log_file(slot.name).open("a") as log:
                self._coordinator = subprocess.Popen(command, stdout=log, stderr=log, env=self.env)
            eventually(lambda: _listens(slot.port), what="the coordinator")  # a client tries for only 2 s

    def kill(self, *targets):
        if _OWN & set(targets) and self._coordinator:
            self._coordinator.kill()
            self._coordinator.wait()
            self._coordinator = None
        super().kill(*targets)

    def _answering(self):
        try:
            status = self.transport().call("GET", "/v1/status", query={"brief": True}, patience=0)
        except Unavailable:
            return set()
        return {each["name"] for each in status["processes"] if each["up"]}
