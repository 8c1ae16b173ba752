"""A driver that a test steps by hand, with no nodes."""

from msgspec.structs import replace

from medoid.coordinator.jobs.driver import Driver
from medoid.coordinator.jobs.placement import Fleet
from medoid.coordinator.jobs.state import Attempt, World
from medoid.jobs.tasks import Pull, Stage, Task
from medoid.protocol.tasks import Done
from tests.support.simulation import make_nodes

SCANS = Stage(name="scan", round=1, tasks=tuple(Task(index=p, partition=p, seconds=1) for p in range(8)))


SUM = Stage(name="sum", round=2, tasks=(Task(index=0, pulls=(Pull("scan", (0, 8)),)),))


class Job:
    """Eight nodes on four boxes. Partition p is on node p, and on the node `second` further on."""

    def __init__(self, *stages, nodes=None, second=2, paces=None, ailing=()):
        self.nodes, self.down, self.now = nodes or make_nodes(8, per_box=2), set(), 0
        world = World(
            lambda: Fleet(self.nodes),
            lambda name: name not in self.down,
            lambda p: [f"n{(p + copy) % len(self.nodes)}" for copy in (0, second)],
            lambda name: name in ailing,
        )
        self.driver = Driver(lambda reports: (*stages, None)[len(reports)], world, "seed", paces)

    def step(self, seconds=0, silent=()):
        self.now += seconds
        return [command for command in self.driver.step(self.now, silent) if isinstance(command, Attempt)]

    def end(self, attempts, outcome=None):
        for attempt in attempts:
            self.driver.ended(attempt, outcome or Done(report=b""), self.now)

    def retries(self):
        return sum(stage.retries for stage in self.driver.trace)


def scans(count):
    return replace(SCANS, tasks=tuple(Task(index=p, partition=p, seconds=1) for p in range(count)))
