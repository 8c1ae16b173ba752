"""A simulation: its parts, wired together."""

import contextlib
import gc
import importlib

from medoid.cli import main
from medoid.cli.launcher import box
from medoid.cli.launcher.ports import span
from tests.simulator import (
    isolation,
    launcher,
    leftovers,
    loop,
    machine,
    processes,
    reading,
    sockets,
    threads,
)
from tests.simulator.catalog import Catalogs
from tests.simulator.history import History
from tests.simulator.network import Network
from tests.simulator.patches import Patches
from tests.simulator.scheduler import Scheduler

_COLLECT_EVERY = 10  # seconds


class World:
    """Within `with`, every `Cluster` is simulated, and so are the caller's own clocks, threads and loops.

    It raises `Stuck` after so many simulated `seconds`.
    """

    def __init__(self, seed=0, seconds=1800):
        _import_the_product()
        while gc.collect():  # finalizers let go of more
            pass
        gc.freeze()  # so that the next world's first collection walks only what is left of this one
        self.seed = seed
        self.scheduler = Scheduler(seed, seconds)
        self.history = History(self.scheduler)
        self.network = Network(self.scheduler, self.history)

    def __enter__(self):
        scheduler, network = self.scheduler, self.network
        with Patches() as patches:
            patches.enter_context(_collecting(scheduler))
            threads.install(patches, scheduler)
            machine.install(patches, scheduler, self.seed)
            leftovers.install(patches)
            loop.install(patches, scheduler, network)
            sockets.install(patches, network)
            processes.install(patches, scheduler)
            reading.install(patches)
            launcher.install(patches, scheduler, network, Catalogs(patches, scheduler, network, self.history))
            isolation.install(patches, scheduler)
            patches.enter_context(scheduler)
            patches.callback(scheduler.unwind)
            self._undo = patches.pop_all()
        return self

    def __exit__(self, *_):
        self._undo.close()

    def cut(self, slots, others=None):
        """Cut these processes off from the others, or else from everything, clients included.

        Packets are held until `heal`. Both take what `cluster.slots` gives.
        """
        self.network.cut(_ports(slots), others and _ports(others))

    def heal(self):
        self.network.heal()

    def everywhere(self):
        """What the test patches within this block holds in the servers too, for as long as it lasts."""
        return self.scheduler.test.view.shared()


@contextlib.contextmanager
def _collecting(scheduler):
    """Garbage goes at set times, since finalizers close connections."""

    def collect():
        gc.collect(0)
        scheduler.after(_COLLECT_EVERY, collect)

    gc.disable()
    scheduler.after(_COLLECT_EVERY, collect)
    try:
        yield
    finally:
        gc.enable()


def _ports(slots):
    return [port for slot in slots for port in range(slot.port, slot.port + span(slot.role))]


def _import_the_product():
    """Or a module would bind the stand-ins, and its import would draw on the seed in the first run only."""
    for name in main.USER_COMMANDS | main.OPERATOR_COMMANDS:
        main.medoid.get_command(None, name)
    for name in ("coordinator.server", "node.server", "client.client", "cli.launcher.certificates"):
        importlib.import_module(f"medoid.{name}")
    box.preload()
