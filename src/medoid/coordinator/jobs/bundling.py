"""Fits a plan's stages to the machines. `jobs.bundles` runs the tasks that this makes.

- Short tasks on neighbouring partitions become one.
- Replies that add up in any order are first added on their own machine.
- A shuffle among many machines takes two hops, so that each machine calls a few others and not all.
"""

import itertools
import math
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence

import msgspec
import numpy as np
from msgspec.structs import replace

from medoid.coordinator.jobs.placement import Fleet
from medoid.jobs.sweep import FAN_IN
from medoid.jobs.tasks import Pull, Reports, Stage, Task
from medoid.protocol.files import PartitionRef, Piece

_LONGEST = 0.25  # seconds of a bundle. Longer tasks dwarf their fixed cost, and alone can go to an idle box
_BRIEF = 0.01  # seconds that are not worth spreading over more cores
_PASSING = 0.05  # of the rows, which a filter is taken to keep where the plan cannot know
_MANY_CREWS = 48
_MANY_SLICES = 30_000
_MOST_READERS = 8  # of the same rows. More would overload the few that hold them once they are regrouped

_Buckets = tuple[int, int]


class Runs(msgspec.Struct, frozen=True):
    """Of neighbouring partitions in the same files. With the plan, they decide all of a job's tasks."""

    lengths: list[int]
    crews: list[int]
    """Of each one's first holder."""
    cores: int
    """Of the cluster."""

    @staticmethod
    def of(partitions: Sequence[PartitionRef], fleet: Fleet) -> "Runs":
        lengths, crews = [], []
        for (holders, *_), run in itertools.groupby(partitions, _place):
            lengths.append(len(list(run)))
            crews.append(next((fleet.nodes[name].crew for name in holders if name in fleet.nodes), 0))
        return Runs(lengths, crews, fleet.cores)


def _place(partition: PartitionRef) -> tuple[tuple[str, ...], object]:
    return partition.holders, partition.index if partition.pieces[1:] else partition.pieces[0].segments


def as_one(partitions: Sequence[PartitionRef]) -> PartitionRef:
    """Of neighbours."""
    if len(partitions) == 1:
        return partitions[0]
    pieces = []
    for files, alike in itertools.groupby(
        (p for each in partitions for p in each.pieces), lambda p: p.segments
    ):
        first, *others = alike
        pieces.append(Piece(files, first.span._replace(stop=(first, *others)[-1].span.stop)))
    rows, size = sum(each.rows for each in partitions), sum(each.size for each in partitions)
    size = min(size, sum(file.size for piece in pieces for file in piece.segments))
    return replace(partitions[0], rows=rows, size=size, pieces=tuple(pieces))


class Bundler:
    """Stands between a plan and its driver."""

    def __init__(self, plan: Callable[[Reports], Stage | None], runs: Runs) -> None:
        self._plan = plan
        self._runs = runs
        self._crew_of: list[int] = np.unique(runs.crews, return_inverse=True)[1].repeat(runs.lengths).tolist()
        self._heard: Reports = {}
        self._reports: dict[str, Sequence[bytes]] = {}
        """As the plan expects them."""
        self._joined: dict[str, Stage] = {}
        self._regroupings = itertools.count(1)
        self._stages = self._all_stages()

    def next_stage(self, reports: Reports) -> Stage | None:
        """Call it once after each stage."""
        self._heard = reports
        return next(self._stages, None)

    def _all_stages(self) -> Iterator[Stage]:
        while planned := self._plan(self._reports):
            stage = self._bundled(planned)
            for source in self._joined.values():
                if both := self._regrouped(source, stage):
                    regrouping, stage = both
                    yield regrouping
            yield stage
            self._reports[stage.name] = [
                each
                for task, report in zip(stage.tasks, self._heard[stage.name], strict=True)
                for each in _of_members(task, report)
            ]
            if stage.adds:
                yield from self._added_up(stage)
            elif stage.joins and stage.tasks[0].partition is not None:
                self._joined[stage.name] = stage

    def _bundled(self, stage: Stage) -> Stage:
        tasks = stage.tasks
        if not (stage.joins or stage.adds) or len(tasks) != len(self._crew_of) or tasks[-1].partition is None:
            return stage
        # A stage that adds comes after the rows that pass have been counted.
        passing = _PASSING if tasks[0].filtered and not stage.adds else 1
        seconds = max(max(task.seconds for task in tasks) * passing, 1e-6)
        most = max(
            min(_LONGEST / seconds, math.ceil(1.5 * len(tasks) / self._runs.cores) - 1), _BRIEF / seconds
        )
        if most < 2:
            return stage
        bundles, ends = [], itertools.accumulate(self._runs.lengths, initial=0)
        for first, stop in itertools.pairwise(ends):
            for _, group in itertools.groupby(tasks[first:stop], _shared):
                alike = list(group)
                for some in _parts(alike, -(-len(alike) // int(most))):
                    memory, total = max(task.memory for task in some), sum(task.seconds for task in some)
                    bundles.append(
                        replace(some[0], count=len(some), adds=stage.adds, memory=memory, seconds=total)
                    )
        return replace(stage, tasks=tuple(bundles))

    def _by_crew(self, stage: Stage) -> list[list[int]]:
        """The indexes of its tasks, which read partitions."""
        crews = defaultdict[int, list[int]](list)
        for task in stage.tasks:
            crews[self._crew_of[task.partition or 0]].append(task.index)
        return [crews[crew] for crew in sorted(crews)]

    def _added_up(self, scans: Stage) -> Iterator[Stage]:
        """In place of the plan's own tree, which goes by partition."""
        while (end := self._plan(self._reports)) and end.name != f"{scans.name}.end":
            self._reports[end.name] = [b""] * len(end.tasks)
        assert end
        (last,), groups = end.tasks, self._by_crew(scans)
        replies, sources = Pull(scans.name, (0, len(self._crew_of)), name="replies"), len(scans.tasks)
        if sources < 3 * len(groups):  # a level on each machine would cost more than it saves
            groups = _parts([index for group in groups for index in group], -(-sources // FAN_IN))
        for level in itertools.count(1):
            if sources <= FAN_IN:
                break
            tasks = tuple(
                Task(
                    index=index,
                    pulls=(replace(replies, among=tuple(group)),),
                    memory=last.memory,
                    seconds=0.01,
                    near=group[0],
                )
                for index, group in enumerate(groups)
            )
            yield Stage(name=(name := f"{scans.name}.{level}"), round=scans.round, tasks=tasks)
            replies = Pull(name, (0, sources := len(tasks)), name="replies")
            groups = _parts(list(range(sources)), -(-sources // FAN_IN))
        pulls = tuple(replies if pull.name == replies.name else pull for pull in last.pulls)
        yield replace(end, tasks=(replace(last, pulls=pulls),))
        self._reports[end.name] = self._heard[end.name]

    def _regrouped(self, source: Stage, stage: Stage) -> tuple[Stage, Stage] | None:
        """A stage to go first, and the stage as it then pulls from that.

        The sources are cut into rows, by machine, and the buckets into columns. Each cell has a task.
        """
        everyone, readers = (0, source.size), defaultdict[_Buckets, list[int]](list)

        def buckets_of(pull: Pull) -> _Buckets | None:
            is_wide = pull.stage == source.name and pull.tasks == everyone and not pull.in_pieces
            return pull.buckets if is_wide else None

        for task in stage.tasks if stage.tasks[0].partition is None else ():
            for buckets in filter(None, map(buckets_of, task.pulls)):
                readers[buckets].append(task.memory)
        wanted = {buckets: max(each) for buckets, each in readers.items() if len(each) <= _MOST_READERS}
        crews = self._by_crew(source) if wanted else []
        if len(crews) < _MANY_CREWS and len(wanted) * len(source.tasks) < _MANY_SLICES:
            return None
        sources = [index for crew in crews for index in crew]
        height = min(math.isqrt(max(len(wanted), len(crews))), len(sources))
        rows, columns = list(map(tuple, _parts(sources, height))), _columns(sorted(wanted), height)
        name, tasks, moved = f"{source.name}.{next(self._regroupings)}", list[Task](), dict[_Buckets, Pull]()
        for place, column in enumerate(columns):
            first, stop, cells = (
                column[0][0],
                max(stop for _, stop in column),
                (len(tasks), len(tasks) + height),
            )
            needs = [wanted[buckets] for buckets in column]
            for row in rows:
                task = Task(
                    index=len(tasks),
                    pulls=(Pull(source.name, everyone, (first, stop), among=row, labelled=True),),
                    memory=min(2 * sum(needs) // height, max(needs)),
                    seconds=0.01 + len(row) * 3e-4,
                    near=row[place * len(row) // len(columns)],
                )
                tasks.append(task)
            moved |= {(a, b): Pull(name, cells, (a - first, b - first), regrouped=True) for a, b in column}

        def redirected(pull: Pull) -> Pull:
            return moved[buckets].named(pull.name) if (buckets := buckets_of(pull)) in moved else pull

        reason = (
            f"each of the next tasks then pulls from {height:,} of these, not from {len(crews):,} machines"
        )
        pullers = (replace(task, pulls=tuple(map(redirected, task.pulls))) for task in stage.tasks)
        return (
            Stage(name=name, round=source.round, tasks=tuple(tasks), reason=reason),
            replace(stage, tasks=tuple(pullers)),
        )


def _shared(task: Task) -> object:
    """What the tasks of a bundle have in common."""
    return task.index - (task.partition or 0), task.pulls, task.attachments, task.params, task.filtered


def _of_members(task: Task, report: bytes) -> list[bytes]:
    if task.count == 1 or task.adds:
        return [report] * task.count
    return msgspec.msgpack.decode(report, type=list[bytes])


def _parts(items: list, count: int) -> list[list]:
    return [items[len(items) * part // count : len(items) * (part + 1) // count] for part in range(count)]


def _columns(ranges: list[_Buckets], width: int) -> list[list[_Buckets]]:
    """No column takes in a bucket that nobody wants."""
    columns = [ranges[:1]]
    for buckets in ranges[1:]:
        if len(columns[-1]) == width or buckets[0] > max(stop for _, stop in columns[-1]):
            columns.append([])
        columns[-1].append(buckets)
    return columns
