"""What a driver asks of a node's task runner, and what nodes ask of each other."""

import logging

import msgspec

from medoid.errors import Unavailable
from medoid.jobs.tasks import Task
from medoid.net.peers import Peers
from medoid.net.wire import Rpc
from medoid.protocol.files import FileRef, PartitionRef

log = logging.getLogger(__name__)


class Source(msgspec.Struct, frozen=True):
    """Where one of a task's pulls is found."""

    holders: list[str]
    """For each source task, the URL of the node that holds its output."""
    via: list[str] = []
    """The nodes that relay a widely shared output, nearest first."""


class Relayed(msgspec.Struct, frozen=True, kw_only=True):
    """A table that many nodes need, and the way to it: a task's output, or a job's attachment."""

    job: str
    key: str
    via: list[str]
    holder: str | None = None
    file: FileRef | None = None


class RunTask(msgspec.Struct, frozen=True, kw_only=True):
    job: str
    team: str
    algorithm: int
    digest: str
    """Of all that the job's outputs depend on."""
    plan: msgspec.Raw
    """The graph's Job, encoded once for all tasks."""
    stage: str
    task: Task
    partition: PartitionRef | None
    sources: list[Source]
    attachments: dict[str, Relayed]
    threads: int
    box_seconds: float
    """Estimated time that this stage needs on the node's box."""
    spare: bool = False
    """The task runs elsewhere too, so a box with no idle core turns it down as Busy."""


class Done(msgspec.Struct, frozen=True, tag=True, kw_only=True):
    report: bytes
    cached: bool = False
    cpu_seconds: float = 0.0
    peak_memory: int = 0
    bytes_moved: int = 0
    copies: list[tuple[str, int, str]] = []
    """Relayed outputs, each with a node that now holds it too: (stage, task, URL)."""


class Lost(msgspec.Struct, frozen=True, tag=True):
    """The task did not run, because these outputs could not be pulled: (stage, task, URL tried)."""

    outputs: list[tuple[str, int, str]]


class Slices(msgspec.Struct, frozen=True):
    job: str
    holders: dict[str, str]
    """For each output's key, the URL of the node that has it."""
    buckets: tuple[int, int] | None = None


def output_key(digest: str, stage: str, index: int) -> str:
    """The plan is a pure function, so a task's place in it names its inputs."""
    return f"{digest}/{stage}/{index}"


RUN: Rpc[RunTask, Done | Lost] = Rpc("tasks.run", RunTask, Done | Lost)  # type: ignore[arg-type]
PULL = Rpc("tasks.pull", Slices, dict[str, int])
"""The reply has the size of each slice in the bulk bytes. It leaves out those that are not to be had."""
RELAY = Rpc("tasks.relay", Relayed, type(None))
RELEASE = Rpc("tasks.release", str, type(None))
"""The job with this ID has ended."""


async def pull_slices(peers: Peers, url: str, slices: Slices) -> dict[str, memoryview]:
    """The encoded slices, by key, that a node could give."""
    found = {}
    try:
        sizes, bulk = await peers.fetch(url, PULL, slices, timeout=600)
    except Unavailable as error:
        log.info("a pull failed: %s", error, extra={"job": slices.job})
        return {}
    for key, size in sizes.items():
        found[key], bulk = bulk[:size], bulk[size:]
    return found
