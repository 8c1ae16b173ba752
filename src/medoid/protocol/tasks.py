"""What travels on a line to a node: orders to run tasks, and news of how they went.

A driver sends one order to each crew, to any of its nodes, which passes the tasks on to its neighbours.
"""

import zlib
from functools import lru_cache

import msgspec
import numpy as np

from medoid.errors import Error, from_status
from medoid.jobs.tasks import Job, Task
from medoid.protocol.files import FileRef, PartitionRef
from medoid.protocol.grid import with_stand_ins
from medoid.protocol.memory import TooLargeForBox

LINE = "/rpc/tasks.line"
LONG = "rows", "packed_relays"
NO_ROOM = "no room in memory or on disk for a task's output"
GREETING_LASTS = 20.0  # seconds

Place = tuple[str, int, str]
"""An output and a node: stage, task, URL."""


class Bytes(msgspec.Struct, frozen=True, array_like=True):
    """An encoded output that is in its holder's memory, and so can be sent in pieces."""

    size: int
    digest: int


class Source(msgspec.Struct, frozen=True):
    """Where one of a task's pulls is found."""

    holders: list[str]
    """For each source task, the URL of the node that holds its output."""
    crews: list[int]
    """The crew of each of those."""
    bundles: list[tuple[int, int]] = []
    """Each source's index, and how many outputs it has joined; unless they are just the pull's range."""
    shared: bool = False
    """Many tasks need this one output whole, so it comes by way of the order's relays."""
    encoded: Bytes | None = None
    origin: int = 0
    """The place of its holder in the grid, if it is shared."""

    def packed(self) -> bytes:
        """For a long one that many tasks need: a thousand URLs are nearly alike."""
        return zlib.compress(msgspec.msgpack.encode(self), 1)

    @staticmethod
    def unpacked(source: "Source | bytes") -> "Source":
        if isinstance(source, Source):
            return source
        return msgspec.msgpack.decode(zlib.decompress(source), type=Source)


class Order(msgspec.Struct, frozen=True, kw_only=True):
    """What the tasks of one stage on one crew have in common."""

    job: str
    team: str
    algorithm: int
    digest: str
    """Of all that the job's outputs depend on."""
    plan: msgspec.Raw
    """The contract's Job without its rows, encoded once for all tasks."""
    rows: bytes
    """From `pack_rows`."""
    stage: str
    files: dict[str, FileRef]
    """The job's attachments."""
    packed_relays: bytes
    keeper: str | None
    """The relay on this box, which fetches shared tables for it."""
    share: float = 1.0
    """The team's."""
    size: float = 0.0
    """Of the job, in seconds of each core. On a box the smallest goes first."""
    age: float = 0.0
    """Seconds. Among jobs of a size the oldest goes first."""
    collection: str = ""
    """The uid of the one whose shares the tasks read."""

    @property
    def relays(self) -> list[str]:
        """One node of each box that takes part in the stage, by place in the grid."""
        return _unpack_relays(self.packed_relays)

    def unpack_job(self) -> Job:
        return _unpack_job(bytes(self.plan), self.rows)


def pack_rows(rows: tuple[int, ...]) -> bytes:
    """The counts are nearly alike, so their high bytes go together and all but vanish."""
    return zlib.compress(np.array(rows, "<u8").view(np.uint8).reshape(-1, 8).T.tobytes(), 1)


@lru_cache(4)
def pack_relays(relays: tuple[str, ...]) -> bytes:
    return zlib.compress(msgspec.msgpack.encode(relays), 1)


@lru_cache(16)
def _unpack_job(plan: bytes, rows: bytes) -> Job:
    return msgspec.structs.replace(msgspec.msgpack.decode(plan, type=Job), rows=_unpack_rows(rows))


@lru_cache(4)
def _unpack_rows(packed: bytes) -> tuple[int, ...]:
    digits = np.frombuffer(zlib.decompress(packed), np.uint8).reshape(8, -1)
    return tuple(np.frombuffer(digits.T.tobytes(), "<u8").tolist())


@lru_cache(4)
def _unpack_relays(packed: bytes) -> list[str]:
    return with_stand_ins(msgspec.msgpack.decode(zlib.decompress(packed), type=list[str]))


class Start(msgspec.Struct, frozen=True, array_like=True, gc=False):
    node: str
    """Its URL."""
    task: Task
    partition: PartitionRef | None
    sources: list[Source | bytes]
    threads: int
    spare: bool
    """The task runs elsewhere too, so a box with enough to do turns it down as Busy."""


class Run(msgspec.Struct, frozen=True, tag=True):
    order: Order
    starts: dict[int, Start]
    """By slip: a number that the sender uses once."""
    beat: float
    """The longest silence while any of them is open."""
    long: dict[str, tuple[int, bytes | None]] = {}
    """The order's LONG fields, which it then lacks: the place in which the other end of the line keeps each,
    and its bytes unless they are there already."""


class Cancel(msgspec.Struct, frozen=True, tag=True):
    slip: int
    is_needless: bool = False
    """Its job has gone on without it. Otherwise it runs on for a while, as another driver may ask for it."""


class Move(msgspec.Struct, frozen=True, tag=True):
    """A task's partition is in other files now, and the old ones may go before it has its turn."""

    slip: int
    partition: PartitionRef


class Release(msgspec.Struct, frozen=True, tag=True):
    """The job has ended, so these nodes may free its outputs."""

    job: str
    nodes: list[str]


class Greet(msgspec.Struct, frozen=True, tag=True):
    """Call these nodes. On some networks a first packet after half a minute's silence takes seconds."""

    nodes: list[str]


class Done(msgspec.Struct, frozen=True, tag=True, kw_only=True, array_like=True, gc=False):
    report: bytes
    encoded: Bytes | None = None
    size: int = 0
    """Of its output, in bytes."""
    cached: bool = False
    cpu_seconds: float = 0.0
    """Also if it is cached: a driver that adopts the job must come to the same paces."""
    peak_memory: int = 0
    bytes_moved: int = 0
    pull: float = 0.0
    wait: float = 0.0
    run: float = 0.0


class Lost(msgspec.Struct, frozen=True, tag=True, array_like=True):
    """The task did not run, because these outputs could not be pulled."""

    outputs: list[Place]


class Failed(msgspec.Struct, frozen=True, tag=True, array_like=True):
    status: int
    error: str
    memory: int = 0
    """That the task needs, if its box has less."""

    @staticmethod
    def of(error: Error) -> "Failed":
        return Failed(error.status, str(error), int(error.memory) if isinstance(error, TooLargeForBox) else 0)

    def as_error(self) -> Error:
        if self.memory:
            return TooLargeForBox(self.error, self.memory)
        return from_status(self.status, self.error)


class Copied(msgspec.Struct, frozen=True, tag=True, array_like=True):
    """The task goes on. Its box now holds a copy of a shared output."""

    output: Place


Command = Run | Cancel | Move | Release | Greet
News = Done | Lost | Failed | Copied


def output_key(digest: str, stage: str, index: int) -> str:
    """The plan is a pure function, so a task's place in it names its inputs."""
    return f"{digest}/{stage}/{index}"


def task_of_key(key: str) -> tuple[str, int]:
    """Its stage and index."""
    stage, _, index = key.partition("/")[2].rpartition("/")
    return stage, int(index)
