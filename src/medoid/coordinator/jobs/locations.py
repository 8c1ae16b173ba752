"""Where a job's outputs can be had now."""

from medoid.coordinator.jobs.state import Slot, StageRun, World
from medoid.jobs.tasks import Pull
from medoid.protocol.nodes import NodeInfo
from medoid.protocol.tasks import Source


class Locations:
    def __init__(self, world: World) -> None:
        self._world = world

    def node_at(self, url: str) -> NodeInfo | None:
        return self._world.fleet().by_url.get(url)

    def live(self, url: str) -> NodeInfo | None:
        node = self.node_at(url)
        return node if node and self._world.is_up(node.name) else None

    def find(self, stage: StageRun, pull: Pull) -> tuple[Source, list[Slot]]:
        """A live holder of each output that has one, and the tasks of those that have none."""
        nodes, lost, slots = [], [], stage.sources(pull)
        for slot in slots:
            if node := next(filter(None, map(self.live, slot.holders)), None):
                nodes.append(node)
            else:
                lost.append(slot)
        is_plain = not pull.among and len(stage.slots) == stage.trace.tasks
        tasks = [] if is_plain else [slot.task for slot in slots]
        bundles = [(task.index, 1 if task.adds else task.count) for task in tasks]
        return Source([node.url for node in nodes], [node.crew for node in nodes], bundles), lost

    def on_crew(self, slot: Slot, crew: int) -> Source | None:
        """A copy of the whole output that a node of this crew can read from memory."""
        near = (node for url in slot.holders if (node := self.live(url)) and node.crew == crew)
        return Source([holder.url], [crew]) if (holder := next(near, None)) else None
