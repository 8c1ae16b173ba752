"""Fits a plan's stages to the machines. `jobs.bundles` runs the tasks that this makes.

Short tasks on neighbouring partitions become one, and `hops` go between the stages.
"""

import itertools
import math
import statistics
from collections import defaultdict
from collections.abc import Callable, Generator, Iterator, Sequence

import msgspec
from msgspec.structs import replace

from medoid.coordinator.data.replicas.locating import place_of
from medoid.coordinator.jobs.hops import Hops, parts
from medoid.jobs.tasks import Reports, Stage, Task
from medoid.protocol.files import PartitionRef

_LONGEST = 0.25  # seconds of a bundle. Longer tasks dwarf their fixed cost, and alone can go to an idle box
_SETUPS = 32  # or so many times what it spends whatever its rows
_MOST_FILES = 128  # that a bundle has open, unless one partition has more
_BRIEF = 0.01  # seconds that are not worth spreading over more cores
PASSING = 0.05  # of the rows, which a filter is taken to keep where the plan cannot know


class Runs(msgspec.Struct, frozen=True):
    """Of neighbouring partitions with the same holders. With the plan, they decide a job's bundles."""

    lengths: list[int]
    cores: int
    """Of the cluster."""

    @staticmethod
    def of(partitions: Sequence[PartitionRef], cores: int) -> "Runs":
        lengths, files, holders = list[int](), 0, None
        for _, run in itertools.groupby(partitions, place_of):
            first, *others = run
            more = sum(len(piece.segments) for piece in first.pieces)
            if first.holders != holders or files + more > _MOST_FILES:
                lengths.append(files := 0)
            lengths[-1], files, holders = lengths[-1] + 1 + len(others), files + more, first.holders
        return Runs(lengths, cores)


class Bundler:
    """Stands between a plan and its driver."""

    def __init__(
        self, plan: Callable[[Reports], Stage | None], runs: Runs, hops: Callable[[Stage], Hops]
    ) -> None:
        self._plan = plan
        self._runs = runs
        self._hops = hops
        self._heard: Reports = {}
        self._reports: dict[str, Sequence[bytes]] = {}
        """As the plan expects them."""
        self._stages = self._all_stages()

    def next_stage(self, reports: Reports) -> Stage | None:
        """Call it once after each stage."""
        self._heard = reports
        return next(self._stages, None)

    def close(self) -> None:
        self._stages.close()
        self._reports.clear()

    def _all_stages(self) -> Generator[Stage, None, None]:
        sources, made = dict[str, Hops](), defaultdict[str, list[tuple[Task, ...]]](list)
        while planned := self._plan(self._reports):
            stage = self._bundled(planned)
            for name, source in sources.items():
                hop = source.toward(stage, len(made[name]) + 1)
                if hop and hop.first.tasks in made[name]:  # an earlier stage pulled the same
                    hop = source.toward(stage, made[name].index(hop.first.tasks) + 1)
                elif hop:
                    made[name].append(hop.first.tasks)
                    yield hop.first
                stage = hop.then if hop else stage
            yield stage
            self._reports[stage.name] = [
                each
                for task, report in zip(stage.tasks, self._heard[stage.name], strict=True)
                for each in _of_members(task, report)
            ]
            if stage.adds:
                yield from self._added_up(stage)
            elif stage.joins:
                sources[stage.name] = self._hops(stage)

    def _added_up(self, scans: Stage) -> Iterator[Stage]:
        """In place of the plan's own tree, which goes by partition."""
        while (end := self._plan(self._reports)) and end.name != f"{scans.name}.end":
            self._reports[end.name] = [b""] * len(end.tasks)
        assert end
        yield from self._hops(scans).sums(end)
        self._reports[end.name] = self._heard[end.name]

    def _bundled(self, stage: Stage) -> Stage:
        tasks = stage.tasks
        if not (stage.joins or stage.adds) or tasks[-1].partition != len(tasks) - 1:
            return stage
        # A stage that adds comes after the rows that pass have been counted.
        passing = PASSING if tasks[0].filtered and not stage.adds else 1
        seconds = max((statistics.median(task.seconds for task in tasks) - stage.setup) * passing, 1e-6)
        longest = max(_LONGEST, _SETUPS * stage.setup)
        most = max(
            min(longest / seconds, math.ceil(1.5 * len(tasks) / self._runs.cores) - 1), _BRIEF / seconds
        )
        if most < 2:
            return stage
        bundles, ends = [], itertools.accumulate(self._runs.lengths, initial=0)
        for first, stop in itertools.pairwise(ends):
            for _, group in itertools.groupby(tasks[first:stop], _shared):
                alike = list(group)
                for some in parts(alike, -(-len(alike) // int(most))):
                    memory = max(task.memory for task in some)
                    total = sum(task.seconds for task in some) - (len(some) - 1) * stage.setup
                    bundles.append(
                        replace(
                            some[0], count=len(some), adds=stage.adds, memory=memory, seconds=total * passing
                        )
                    )
        return replace(stage, tasks=tuple(bundles))


def _shared(task: Task) -> object:
    """What the tasks of a bundle have in common."""
    return task.index - (task.partition or 0), task.pulls, task.attachments, task.params, task.filtered


def _of_members(task: Task, report: bytes) -> list[bytes]:
    if task.count == 1 or task.adds:
        return [report] * task.count
    return msgspec.msgpack.decode(report, type=list[bytes])
