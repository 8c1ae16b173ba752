"""Short stages that bring outputs together along the rows of the grid, for a task in the same column.

Without them each puller would call every machine: 640,000 calls among 800. With them a machine calls 56.
"""

import bisect
import itertools
import math
import zlib
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator, Sequence
from functools import partial
from typing import NamedTuple, TypeVar

from msgspec.structs import replace

from medoid.catalog.layout import digest_of
from medoid.jobs.sweep import FAN_IN
from medoid.jobs.tasks import Pull, Stage, Task
from medoid.protocol.grid import Grid

T = TypeVar("T")
_MANY_SLICES = 30_000
_MOST_READERS = 8  # of the same rows. More would overload the few that hold them once they are regrouped
_BYTES_TO_ADD, _LEAST_FAN_IN = 16 << 20, 6
_CELL_BYTES = 200 << 20  # if the pullers are more than the machines, as when every row travels
_MOST_CALLED = 256  # machines. Past that, first packets and handshakes cost far more than a call
_SECONDS, _CALL_SECONDS, _SLICE_SECONDS, _BYTE_SECONDS = 0.01, 1.5e-3, 2e-4, 2.5e-8

_Buckets = tuple[int, int]


class Hop(NamedTuple):
    first: Stage
    then: Stage
    """The planned stage, which now pulls from the first."""


def parts(items: Sequence[T], count: int) -> list[Sequence[T]]:
    return [items[len(items) * part // count : len(items) * (part + 1) // count] for part in range(count)]


class Hops:
    """From the outputs of a stage that has ended."""

    def __init__(
        self, source: Stage, held_by: Sequence[int], crews: Sequence[int], salt: str, size: int = 0
    ) -> None:
        """`held_by` has the crew of each output, `crews` that in each place, and `size` the bytes of all."""
        self._size = size
        self._source, self._crews, self._grid = source, crews or [0], Grid(len(crews) or 1)
        self._hub = zlib.crc32(salt.encode())
        """The column in which this job's lone tasks run."""
        places = {crew: place for place, crew in enumerate(crews)}
        self._held = defaultdict[int, list[int]](list)
        for task, crew in zip(source.tasks, held_by, strict=True):
            self._held[places.get(crew, 0)].append(task.index)
        self._mark = digest_of(held_by, crews, size)[:16]

    def sums(self, end: Stage) -> Iterator[Stage]:
        """Adds up on each machine, then in each row, and then ends."""
        (last,), count = end.tasks, len(self._source.tasks)
        replies, held = Pull(self._source.name, (0, self._source.size), name="replies"), dict(self._held)
        level, hub = 0, self._grid.column(self._hub % self._grid.width)
        most = FAN_IN
        if self._is_spread:  # all machines wait while one pulls
            most = min(max(_BYTES_TO_ADD * count // max(self._size, 1), _LEAST_FAN_IN), FAN_IN)
        while count > most:
            is_local = level == 0 and count >= 3 * len(held)  # else it would cost more than it saves
            groups = list(held.items())
            if not is_local:
                groups = [(hub[row], each) for row, each in self._by_row(held).items()]
                if len(groups) == count:
                    groups = [(hub[0], [index for _, (index,) in groups])]
            places = {index: place for place, own in held.items() for index in own}
            tasks, held = list[Task](), defaultdict(list)
            for centre, group in sorted(groups):
                for some in parts(group, -(-len(group) // (FAN_IN if is_local else most))):
                    held[place := centre if len(some) == len(group) else places[some[0]]].append(len(tasks))
                    pulls, near = (replace(replies, among=tuple(some)),), (self._crews[place],)
                    tasks.append(
                        Task(index=len(tasks), pulls=pulls, memory=last.memory, seconds=_SECONDS, near=near)
                    )
            level, count = level + 1, len(tasks)
            yield (stage := self._stage(level, tasks))
            replies = Pull(stage.name, (0, count), name=replies.name)
        ending = tuple(replies if pull.name == replies.name else pull for pull in last.pulls)
        yield replace(end, tasks=(replace(last, pulls=ending, near=self._column(0)),))

    def toward(self, stage: Stage, number: int) -> Hop | None:
        """If the stage's pulls from the source are worth a hop."""
        if stage.tasks[0].partition is not None:
            return None
        return self._regrouped(stage, number) or self._gathered(stage, number)

    def _regrouped(self, stage: Stage, number: int) -> Hop | None:
        """For pulls from many of the source's tasks. Each column takes some of the buckets."""
        source, grid, everyone = self._source, self._grid, (0, self._source.size)
        wanted, reads = dict[_Buckets, int](), Counter[_Buckets]()

        def buckets_of(pull: Pull) -> _Buckets | None:
            is_wide = pull.tasks == everyone or len(range(*pull.tasks)) > 1
            return pull.buckets if is_wide and pull.stage == source.name and not pull.in_pieces else None

        for task in stage.tasks:
            for pull in task.pulls:
                if buckets := buckets_of(pull):
                    wanted[buckets] = max(wanted.get(buckets, 0), task.memory)
                    reads[buckets] += len(range(*pull.tasks))
        most = max(_MOST_READERS, grid.height) * source.size
        wanted = {buckets: memory for buckets, memory in wanted.items() if reads[buckets] <= most}
        if not (wanted and (self._is_spread or len(wanted) * len(source.tasks) >= _MANY_SLICES)):
            return None
        cuts = 1 if self._is_spread else -(-math.isqrt(min(len(wanted), len(source.tasks))) // grid.height)
        rows = [
            (row, tuple(some))
            for row, own in self._by_row(self._held).items()
            for some in parts(own, cuts)
            if some
        ]
        firsts = [
            min(own)
            for task in stage.tasks
            if (own := [each for each in map(buckets_of, task.pulls) if each and each in wanted])
        ]
        count = -(-len(firsts) // len(rows))
        if self._is_spread:  # twice the machines that the pullers need, so that slow ones can be left out
            waves = -(-self._size // (_CELL_BYTES * len(rows) * grid.width))
            count = max(min(2 * count, grid.width), min(count, waves * grid.width))
        pulls = (pull for task in stage.tasks for pull in task.pulls if pull.stage == source.name)
        left = {pull.buckets for pull in pulls if pull.buckets} - wanted.keys()

        def may_span(first: int, stop: int) -> bool:
            """Among hundreds of buckets, those that nobody reads are empty regions."""
            return len(firsts) > count and not any(a < stop and first < b for a, b in left)

        columns = (
            (column, ranges)
            for column, own in enumerate(_columns(sorted(firsts), sorted(wanted), count))
            for ranges in _unbroken(own, may_span)
        )
        name, tasks, moved = self._name(number), list[Task](), dict[_Buckets | None, tuple[Pull, int]]()
        for column, ranges in columns:
            first, stop = ranges[0][0], max(stop for _, stop in ranges)
            cells, needs = (len(tasks), len(tasks) + len(rows)), [wanted[buckets] for buckets in ranges]
            memory = min(2 * sum(needs) // len(rows), max(needs))
            for row, sources in rows:
                pull = Pull(source.name, everyone, (first, stop), among=sources, labelled=True)
                tasks.append(self._cell(len(tasks), row, column, (pull,), len(sources), memory))
            for a, b in ranges:
                moved[a, b] = Pull(name, cells, (a - first, b - first)), column

        if not self._pays(len(firsts), len(source.tasks), len(tasks)):
            return None

        def redirected(task: Task) -> Task:
            pulls, near = list(task.pulls), task.near
            for place, pull in enumerate(pulls):
                if new := moved.get(buckets_of(pull)):
                    pulls[place] = replace(new[0], name=pull.name, regrouped=pull.tasks)
                    near = near or self._column(new[1])
            return replace(task, pulls=tuple(pulls), near=near)

        return Hop(self._stage(number, tasks), replace(stage, tasks=tuple(map(redirected, stage.tasks))))

    def _gathered(self, stage: Stage, number: int) -> Hop | None:
        """For a lone task that pulls other buckets from each of the source's."""
        if len(stage.tasks) > 1 or not self._is_spread:
            return None
        (task,), by_row = stage.tasks, defaultdict[int, list[Pull]](list)
        row_of = {index: row for row, own in self._by_row(self._held).items() for index in own}
        for pull in task.pulls:
            first, stop = pull.tasks
            if (
                pull.stage == self._source.name
                and stop == first + 1
                and first in row_of
                and not pull.in_pieces
            ):
                by_row[row_of[first]].append(pull)
        if (count := sum(map(len, by_row.values()))) < 3 * self._grid.height:
            return None
        if not self._pays(1, count, len(by_row)):
            return None
        name, tasks, moved = self._name(number), list[Task](), dict[Pull, Pull]()
        for index, (row, pulls) in enumerate(sorted(by_row.items())):
            memory = min(3 * task.memory * len(pulls) // count, task.memory)
            tasks.append(
                self._cell(index, row, 0, tuple(pull.named("") for pull in pulls), len(pulls), memory)
            )
            for bucket, pull in enumerate(pulls):
                moved[pull] = Pull(name, (index, index + 1), (bucket, bucket + 1), name=pull.name)
        task = replace(task, pulls=tuple(moved.get(pull, pull) for pull in task.pulls), near=self._column(0))
        return Hop(self._stage(number, tasks), replace(stage, tasks=(task,)))

    def _pays(self, pullers: int, slices: int, cells: int) -> bool:
        """Whether so many cells move the bytes sooner than the pullers could ask for so many slices each."""
        machines = len(self._held)
        asking = (machines * _CALL_SECONDS + slices * _SLICE_SECONDS) * max(pullers / machines, 1)
        return machines > _MOST_CALLED or self._size * _BYTE_SECONDS / min(cells, machines) < asking

    @property
    def _is_spread(self) -> bool:
        return 2 <= self._grid.height <= len(self._held) // 2

    def _by_row(self, held: dict[int, list[int]]) -> dict[int, list[int]]:
        rows, height = defaultdict[int, list[int]](list), self._grid.height
        for place, indexes in sorted(held.items()):
            rows[place % height] += indexes
        return rows

    def _column(self, number: int) -> tuple[int, ...]:
        """Its crews, counted from the job's own column. None, if the machines are few."""
        places = self._grid.column((self._hub + number) % self._grid.width)
        return tuple(self._crews[places.start : places.stop]) * (len(places) > 1)

    def _cell(
        self, index: int, row: int, column: int, pulls: tuple[Pull, ...], slices: int, memory: int
    ) -> Task:
        near, seconds = self._column(column)[row : row + 1], _SECONDS + slices * _SLICE_SECONDS
        return Task(index=index, pulls=pulls, memory=memory, seconds=seconds, near=near, passes_on=True)

    def _name(self, number: int) -> str:
        """Another driver may find other holders or sizes, and its hops must not pass for these."""
        return f"{self._source.name}.{number}#{self._mark}"

    def _stage(self, number: int, tasks: list[Task]) -> Stage:
        reason = f"brings together what {len(self._held):,} machines hold"
        return Stage(name=self._name(number), round=self._source.round, tasks=tuple(tasks), reason=reason)


def _columns(firsts: list[_Buckets], ranges: list[_Buckets], count: int) -> list[list[_Buckets]]:
    """The ranges in so many parts, with equally many readers. `firsts` has each reader's first."""
    starts = sorted({each[0] for each in parts(firsts, count) if each})
    return [list(each) for _, each in itertools.groupby(ranges, partial(bisect.bisect, starts))]


def _unbroken(ranges: list[_Buckets], may_span: Callable[[int, int], bool]) -> Iterator[list[_Buckets]]:
    """Parted at those gaps that a hop may not take in."""
    part, stop = list[_Buckets](), ranges[0][1]
    for buckets in ranges:
        if buckets[0] > stop and not may_span(stop, buckets[0]):
            yield part
            part = []
        part.append(buckets)
        stop = max(stop, buckets[1])
    yield part
