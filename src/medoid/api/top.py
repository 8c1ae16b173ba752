"""What the cluster is doing now: its jobs, teams, queues and machines."""

import msgspec


class JobNow(msgspec.Struct, kw_only=True):
    """One that no coordinator has answered for has no figures."""

    job: str
    team: str
    kind: str | None = None
    collection: str | None = None
    coordinator: str | None = None
    seconds: float | None = None
    cpu_seconds: float | None = None
    stage: str | None = None
    tasks: int = 0
    """Of that stage."""
    done: int = 0
    waiting_for: str | None = None


class TeamNow(msgspec.Struct, kw_only=True):
    team: str
    share: float
    jobs: int
    running: int
    """Its tasks and parts of transfers on the machines."""
    waiting: int
    """Those that are there, and wait for cores or memory."""


class Queue(msgspec.Struct, kw_only=True):
    """The counts are null if it has not told them."""

    coordinator: str
    up: bool
    jobs: int | None = None
    """That it drives."""
    jobs_waiting: int | None = None
    """For their admission."""
    tasks: int | None = None
    """That are unfinished, as in the metric `tasks_waiting`."""


class Disk(msgspec.Struct, kw_only=True):
    mount: str
    size: int
    free: int


class Machine(msgspec.Struct, kw_only=True):
    """The CPUs and the memory are the whole host's. They are null if it has not told them."""

    machine: str
    up: bool
    compute_only: bool
    cores: int
    """For tasks."""
    cpus: int | None = None
    busy_cpus: float | None = None
    cpu_seconds: float | None = None
    """Since it was started."""
    memory: int | None = None
    memory_available: int | None = None
    running: int | None = None
    """Pieces of work, upkeep included."""
    waiting: int | None = None
    disks: list[Disk] = []


class Top(msgspec.Struct, kw_only=True):
    jobs: list[JobNow]
    """The unfinished ones, oldest first. Only an admin sees other teams and their jobs."""
    teams: list[TeamNow]
    queues: list[Queue]
    machines: list[Machine]
    problems: list[str] = []
    """Why some of this may be missing."""
