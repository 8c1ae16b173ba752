"""What a job's driver knows: of the cluster, and of each stage, task and attempt."""

from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field

from medoid.api.jobs import StageTrace
from medoid.coordinator.jobs.placement import Placement
from medoid.jobs.tasks import Pull, Task
from medoid.protocol.nodes import NodeInfo
from medoid.protocol.tasks import Source


@dataclass(frozen=True)
class World:
    """The cluster as the driver sees it."""

    nodes: Callable[[], Mapping[str, NodeInfo]]
    """Those that run the job's algorithm."""
    is_up: Callable[[str], bool]
    holders: Callable[[int], Sequence[str]]
    """The nodes that have a partition, first choice first."""


@dataclass(eq=False)
class Attempt:
    """One run of a task on a node. The driver starts it, and is told how it ended."""

    stage: str
    task: Task
    node: NodeInfo
    started: float
    threads: int
    box_seconds: float
    sources: list[Source]
    relays: list[str]


@dataclass(frozen=True)
class Stop:
    attempt: Attempt


@dataclass(eq=False)
class Slot:
    """All that is known of one task."""

    stage: "StageRun"
    task: Task
    report: bytes | None = None
    holders: list[str] = field(default_factory=list)
    attempts: list[Attempt] = field(default_factory=list)
    wanted: bool = False
    tries: int = 0
    node: NodeInfo | None = None
    """Where it is to run next."""
    moved: bool = False
    """It was started before, on another node."""
    resting: dict[str, float] = field(default_factory=dict)
    """Nodes that failed it, and until when each is avoided."""
    trouble: tuple[float, str] | None = None
    """Since when it has not been able to run, and why."""
    internal_errors: int = 0
    overdue: int = 0
    """Failures after it had been in trouble for STUCK_SECONDS."""


@dataclass(eq=False)
class StageRun:
    trace: StageTrace
    placement: Placement
    started: float
    shared: set[Pull]
    slots: list[Slot] = field(default_factory=list)
    durations: list[float] = field(default_factory=list)
    wanted: int = 0
