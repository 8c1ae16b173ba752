"""Faults, changes of members, backups and restores. One machine fails at a time."""

import copy
import threading
import time

from tests.search.users import patiently
from tests.support.backups import back_up
from tests.support.cluster import eventually
from tests.support.compute_nodes import compute_nodes
from tests.support.purging import nodes

_MOST_NODES, _MOST_COMPUTE_NODES = 8, 3


class Operator:
    def __init__(self, world, cluster, draw, users):
        self._world, self._cluster, self._draw, self._users = world, cluster, draw, users
        self._fault = None
        self._neglected = None
        self._backups = []

    def strike(self):
        """It comes a moment later, in the middle of the next call or of what that sets off."""
        if self._fault or self._neglected:
            return self.heal()
        cluster = self._cluster
        cluster.wait_healthy(600)
        slot = self._draw.choice(cluster.slots("node", "coordinator"))
        faults = [cluster.kill, cluster.restart, cluster.pause, lambda it: self._world.cut(cluster.slots(it))]
        fault, target = self._draw.choice(faults), self._draw.choice([slot.name, slot.machine])
        if slot.role == "node" and self._draw.random() < 0.3:
            fault, target = cluster.wipe, slot.name
        self._fault = threading.Timer(10 ** self._draw.uniform(-3, 0.5), fault, [target])
        self._fault.start()

    def heal(self):
        if self._fault or self._neglected:
            if self._fault:
                self._fault.join()
            away, self._fault, self._neglected = self._neglected, None, None
            self._world.heal()
            self._cluster.resume("node", "coordinator", "etcd")
            self._cluster.start("node", "coordinator", "etcd")
            eventually(lambda: not away or away in patiently(lambda: nodes(self._cluster)), 60, "its return")
        elif names := compute_nodes(self._cluster):
            self._cluster.resume(*names)
            self._cluster.start(*names)

    def wait(self):
        time.sleep(self._draw.choice([1, 5, 20, 70]))

    def add_node(self):
        if (count := len(self._storing())) < _MOST_NODES:
            self.heal()
            self._cluster.up(nodes=count + 1)

    def replace_node(self):
        """An empty one takes its place. It was drained first, or else died."""
        self.heal()
        self._cluster.wait_healthy(600)
        name = self._draw.choice(storing := self._storing()).name
        # A long fault may have had it removed, and the cluster is healthy before it has joined again.
        eventually(lambda: name in patiently(lambda: nodes(self._cluster)), 60, "its return")
        if self._draw.random() < 0.5:
            self._cluster.run("nodes", "drain", name, "--timeout", 600)
        self._cluster.wipe(name)
        self._cluster.run("nodes", "remove", name)
        self._cluster.up(nodes=len(storing))

    def add_compute_node(self):
        if (count := len(compute_nodes(self._cluster))) < _MOST_COMPUTE_NODES:
            self.heal()
            self._cluster.up(compute_nodes=count + 1)

    def lose_compute_nodes(self):
        """All at once, whatever else has failed. They are back at the next healing."""
        if names := compute_nodes(self._cluster):
            self._draw.choice([self._cluster.kill, self._cluster.pause])(*names)

    def neglect_node(self):
        """It stays away until the cluster has removed it, and comes back with its old disk."""
        self.heal()
        cluster = self._cluster
        cluster.wait_healthy(600)
        slot = self._draw.choice(self._storing())
        self._draw.choice([cluster.kill, cluster.pause, lambda _: self._world.cut([slot])])(slot.name)
        self._neglected = slot.name
        self._users[0].purge()
        eventually(lambda: slot.name not in patiently(lambda: nodes(cluster)), 300, "a dead node's removal")

    def _storing(self):
        return self._cluster.layout.nodes(compute_only=False)

    def back_up(self):
        file = self._cluster.dir / f"backup-{time.monotonic()}.json"
        eventually(lambda: patiently(lambda: back_up(self._cluster, file)), 300, "a backup")
        self._backups = [*self._backups[-1:], file]  # it keeps two
        for user in self._users:
            user.saved[file] = copy.deepcopy(user.model)
        self._write_on()

    def restore(self):
        if self._backups:
            self.heal()
            cluster, file, self._backups = self._cluster, self._draw.choice(self._backups), []
            cluster.wait_healthy(600)
            cluster.kill("node", "coordinator")
            cluster.wipe("etcd")
            cluster.up()
            cluster.run("catalog", "restore", file)
            for user in self._users:
                user.restored(file)
            self._write_on()

    def _write_on(self):
        """A backup's next epoch then has other rows in the lost catalog than in the restored one."""
        self._users[0].insert()
        self._users[0].read()
