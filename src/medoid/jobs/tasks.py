"""The shape of a job: stages of pure tasks, each pulling rows from the outputs of earlier stages.

The cluster and the in-process runner know only these types and two functions of `plan`:

    next_stage(job, reports) -> Stage | None      `reports` maps each finished stage to its tasks' reports
    run_task(job, stage_name, task, inputs) -> Output

The last stage's outputs, in order, are the job's result. Most kinds end in one task.

A cluster may run neighbouring tasks as one, if their stage `joins` or `adds`: see `bundles`.
"""

import math
import threading
from collections.abc import Callable, Hashable, Iterable, Mapping, Sequence
from dataclasses import dataclass, field, replace
from typing import Any, TypeVar

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from medoid.jobs.memos import Memos
from medoid.jobs.request import Request
from medoid.jobs.slicing import Members, cut
from medoid.kernels.unread import Unread
from medoid.rows.attributes import is_text
from medoid.rows.schema import VECTOR, Schema, from_matrix, to_matrix

T = TypeVar("T")
Reports = Mapping[str, Sequence[bytes]]

NARROW = 16
OUTPUT_COPIES = 3
"""Of a task's output at one time: as it is made, put together and encoded."""
NO_FRAME = "the task needs the snapshot's frame"
"""Said in a Conflict by a task that was run without it, in the hope that it would not."""


class Job(msgspec.Struct, frozen=True, kw_only=True):
    """All that a plan may depend on, besides the reports of its own earlier stages."""

    kind: str
    """Its name in `kinds`."""
    request: Request
    schema: Schema
    rows: tuple[int, ...]
    """Live rows in each partition, as the manifest lists them."""
    attachments: dict[str, int] = {}
    """Row counts of the lists that come with the job: "given", "exclude" and "ids", each one ID column.
    If its kind `uses_frame`, a task may also name "frame", the result of the snapshot's frame job."""
    options: dict[str, Any] = {}
    """Those that only its kind has."""


class Pull(msgspec.Struct, frozen=True, array_like=True):
    """The same range of buckets from each of a range of an earlier stage's tasks. Ranges are half-open."""

    stage: str
    tasks: tuple[int, int]
    buckets: tuple[int, int] | None = None
    """None is the whole output. When many tasks pull one whole output, the cluster relays it."""
    in_pieces: bool = False
    """Its tables are fetched only as the task takes slices of their list. It must name buckets."""
    name: str = ""
    """What the task calls it. Several pulls may share a name."""
    # No plan sets the rest: see `bundles`.
    among: tuple[int, ...] = ()
    """Only these sources of the range, in this order."""
    labelled: bool = False
    """Each row comes with its source and its bucket."""
    regrouped: tuple[int, int] | None = None
    """It takes the rows of these first sources, and they have yet to be put in that order."""

    def named(self, name: str) -> "Pull":
        return msgspec.structs.replace(self, name=name)


Pulled = Mapping[str, Sequence[Sequence[pa.Table]]]
"""For each name, its pulls in the task's order. Each has one table for each source task, in task order."""


def by_name(pulls: Iterable[Pull], tables: Iterable[Sequence[pa.Table]]) -> Pulled:
    pulled: dict[str, list[Sequence[pa.Table]]] = {}
    for pull, of_pull in zip(pulls, tables, strict=True):
        pulled.setdefault(pull.name, []).append(of_pull)
    return pulled


class Task(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True, gc=False):
    index: int
    partition: int | None = None
    """The partition whose share the task reads, if any."""
    pulls: tuple[Pull, ...] = ()
    attachments: tuple[str, ...] = ()
    params: bytes = b""
    """Whatever else the plan tells the task, in msgpack."""
    memory: int = 0
    """Upper estimate of the bytes that the task needs."""
    seconds: float = 0.0
    """Rough time on one core. It only guides scheduling."""
    filtered: bool = False
    """Its share may lack the rows that fail the request's `where` and are in none of its lists of IDs."""
    narrow_memory: int = 0
    """If it is `filtered`: enough while under one row in NARROW passes. A node starts it with that."""
    head: int | None = None
    """Its share may lack all but so many first rows. Not for a stage that `joins` or `adds`."""
    streams: bool = False
    """Its share may have numbers in place of vectors, so it takes those through `vectors` or `filled`."""
    borrows: bool = False
    """It has no partition, but may read any through `Inputs.shares`."""
    batch: int = 0
    """If its stage `adds`: a bundle should scan so many rows at a time, as fewer cost nearly as much."""
    # No plan sets the rest: see `bundles`.
    count: int = 1
    """It stands for so many tasks, from its index and its partition on."""
    adds: bool = False
    passes_on: bool = False
    """Its output is what it pulls."""
    near: tuple[int, ...] = ()
    """It is best run on one of these crews."""

    @property
    def first_memory(self) -> int:
        return min(self.narrow_memory or self.memory, self.memory)

    @property
    def partitions(self) -> range:
        return range(0) if self.partition is None else range(self.partition, self.partition + self.count)


class Stage(msgspec.Struct, frozen=True, kw_only=True):
    name: str
    round: int
    """The round in which this stage's outputs travel; 0 is preparation."""
    tasks: tuple[Task, ...]
    picks: int = 0
    demand: int = 0
    """What the level below sent to this stage of the tree: candidates, and rows or edges of demand."""
    reason: str = ""
    """Why the plan chose these sizes."""
    joins: bool = False
    """Its outputs have the same columns and buckets, and their pullers only put them end to end. So a pull
    may give fewer tables than it has sources. Slices of a pull `in_pieces` still count sources.
    A job's last stage may not join."""
    adds: bool = False
    """It is the first of a sweep whose replies add up in any order."""
    final_picks: Pull | None = None
    """The outputs that hold the job's picks, if nothing can change or refuse them any more: see `picks`."""
    setup: float = 0.0
    """Those of each task's seconds that a bundle spends only once for each `batch`."""

    @property
    def size(self) -> int:
        """The number of the plan's tasks."""
        return self.tasks[-1].index + self.tasks[-1].count


class Once:
    """What the tasks of one stage share within a process. They may run at the same time."""

    def __init__(self) -> None:
        self._made: dict[Hashable, Any] = {}
        self._lock = threading.RLock()

    def __call__(self, key: Hashable, make: Callable[[], T]) -> T:
        with self._lock:
            if key not in self._made:
                self._made[key] = make()
            made: T = self._made[key]
        return made


@dataclass(frozen=True)
class Inputs:
    share: pa.Table | None
    pulled: Pulled
    attachments: Mapping[str, pa.Table]
    threads: int = 1
    """Cores that the task may use. They never change its output."""
    memory: float = math.inf
    """The bytes that are set aside for it."""
    grow: Callable[[int], bool] = lambda _: False
    """Sets so many bytes aside instead, if they are free now."""
    once: Once = field(default_factory=Once)
    left_out: int = 0
    """The rows that the share of a `filtered` task lacks."""
    all_pass: bool = False
    """No row that fails `where` is left in it."""
    hold: Callable[[str, Iterable[pa.Table]], None] = lambda *_: None
    """Sets memory aside for copies of their long texts, in place of earlier ones of that name.

    A node does so itself for the share's IDs, and for the texts that it can see in what is pulled.
    """
    shares: Callable[[int], pa.Table] | None = None
    """For a task that `borrows`."""
    memos: Memos | None = None
    """For a task with a share. They only save time."""
    unread: Unread | None = None
    """The vectors of a share that has only their numbers."""

    @property
    def scanned(self) -> int:
        """The rows that the share stands for."""
        assert self.share is not None
        return len(self.share) + self.left_out

    def vectors(self, rows: pa.Table) -> np.ndarray | Unread:
        """Of distinct rows of the share."""
        if self.unread is None or not pa.types.is_integer(rows[VECTOR].type):
            return to_matrix(rows[VECTOR])
        return replace(self.unread, numbers=rows[VECTOR].to_numpy())

    def filled(self, rows: pa.Table) -> pa.Table:
        """Such rows, with their vectors."""
        if self.unread is None or not isinstance(vectors := self.vectors(rows), Unread):
            return rows
        found = from_matrix(vectors.read(vectors.numbers))
        return rows.set_column(rows.schema.get_field_index(VECTOR), VECTOR, found)

    def pulls(self, name: str) -> Sequence[Sequence[pa.Table]]:
        """All of that name, perhaps none."""
        return self.pulled.get(name, ())

    def tables(self, name: str) -> Sequence[pa.Table]:
        """Of the one pull of that name."""
        (pull,) = self.pulled[name]
        return pull

    def table(self, name: str) -> pa.Table:
        """Of a pull from one task."""
        return self.tables(name)[0]

    def joined(self, *names: str) -> pa.Table:
        """The tables of all pulls of those names, as one."""
        return pa.concat_tables([table for name in names for pull in self.pulls(name) for table in pull])

    def require(self, memory: int) -> None:
        """For a task that only learns as it runs how much it needs."""
        if memory > self.memory and not self.grow(memory):
            raise Outgrown(memory)

    def repeat(
        self, ids: pa.ChunkedArray, places: np.ndarray | pa.Array, *beside: pa.ChunkedArray
    ) -> pa.ChunkedArray:
        """`ids.take(places)`, for an output that has other IDs `beside` them. Groups' names go so too.

        A few long IDs may become far more than all the task's input.
        """
        if size := text_bytes(ids, places) + sum(map(text_bytes, beside)):
            self.require(OUTPUT_COPIES * size + (0 if self.share is None else self.share.nbytes))
        return ids.take(places)


def text_bytes(ids: pa.ChunkedArray, places: np.ndarray | pa.Array | None = None) -> int:
    """Of all the IDs, or of those in these places. It follows from their values, so a plan may go by it."""
    if not is_text(ids.type):
        return 0
    lengths = pc.binary_length(ids)
    return int(pc.sum(lengths if places is None else lengths.take(places), min_count=0).as_py())


class Outgrown(Exception):
    """The task is to be run again with this much memory."""

    def __init__(self, memory: int) -> None:
        self.memory = memory


@dataclass(frozen=True)
class Output:
    table: pa.Table
    """Schema metadata travels with every slice, even an empty one."""
    report: bytes = b""
    """A small msgpack message for the plan, such as counts."""
    offsets: np.ndarray | None = None
    """Bucket b is the rows from offsets[b] up to offsets[b + 1]."""

    def slice(self, buckets: tuple[int, int] | None, members: Members | None = None) -> pa.Table:
        if buckets is None and members is None:
            return self.table
        assert self.offsets is not None
        return cut(self.table.slice, self.offsets, buckets, members)
