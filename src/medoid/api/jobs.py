"""Messages about jobs.

POST   /v1/jobs                    Submit -> JobInfo
GET    /v1/jobs?limit=&kept=       -> list[JobInfo], newest first
GET    /v1/jobs/{job}?wait=&after= -> JobInfo; waits up to `wait` seconds for `step` to pass `after`
DELETE /v1/jobs/{job}              -> JobInfo; cancels it
POST   /v1/jobs/{job}/keep         -> JobInfo
POST   /v1/jobs/{job}/delete       -> null
GET    /v1/jobs/{job}/result?columns= -> Result; with "Accept: ARROW", the result table with the Result (less
                                      its lists) as JSON in the schema's metadata, under RESULT_KEY
GET    /v1/jobs/{job}/assignments  -> an Arrow stream, or JSON lines
"""

from typing import Annotated, Any, Literal

import msgspec
from msgspec import UNSET, UnsetType

from medoid.api.collections import MAX_LINKS, Link, Name
from medoid.jobs.match.against import MAX_PIECES
from medoid.jobs.request import OutsideRole, Request
from medoid.jobs.score.summary import Examples, Group, MapPoints
from medoid.jobs.tasks import Stage

ARROW = "application/vnd.apache.arrow.stream"
RESULT_KEY = b"medoid.result"
UNREPEATABLE = "this job is no longer repeatable: its snapshot was retired or dropped, or files were lost"
PURGED = "this job is no longer repeatable: a purge has retired its snapshot"

Ids = list[int | str]
JOB_ID = r"^[A-Za-z0-9_-]{8,64}\Z"
JobId = Annotated[str, msgspec.Meta(pattern=JOB_ID)]
Timeout = Annotated[float, msgspec.Meta(gt=0, le=604_800)]
Role = Literal["with", "update", "against", OutsideRole]
Priority = Literal["low", "normal", "high"]
State = Literal["running", "done", "refused", "cancelled"]


class Submit(Request, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Select k points or, if `ids` is set, score those."""

    collection: str
    snapshot: str | None = None
    """Without one the job takes a fresh snapshot."""
    partial: bool = False
    """Take that fresh snapshot even while an import is unfinished."""
    job: JobId | None = None
    """An ID of the client's choosing makes a retry start the job only once."""
    where: str | list[str] | None = None  # type: ignore[assignment]
    """Several filters must all hold."""
    with_: str | list[str] | UnsetType = msgspec.field(default=UNSET, name="with")
    """Annotations, each NAME or NAME@SNAPSHOT, whose columns can be used as attributes are."""
    allow_unjudged: bool | UnsetType = UNSET
    """Read saved verdicts also for rows that are newer than their job."""
    given_where: str | UnsetType = UNSET
    """A filter: these rows are given too."""
    save_as: Name | UnsetType = UNSET
    """Make an annotation with each point's representative."""
    ids: Ids | None = None
    given: Ids | None = None
    exclude: Ids | None = None
    candidates_ids: Ids | UnsetType | None = UNSET
    """Only these rows can be picked."""
    represent_ids: Ids | UnsetType | None = UNSET
    """Only these rows count in the value."""
    refresh_ids: Ids | UnsetType = UNSET
    refresh_gains: list[Annotated[float, msgspec.Meta(ge=0, le=1e200)]] | UnsetType = UNSET
    refresh_represents: list[Annotated[int, msgspec.Meta(ge=0, le=2**40)]] | UnsetType = UNSET
    """Those three of the result that `refresh` names, as from its file. The request then inherits nothing."""
    list_sizes: dict[str, list[Annotated[int, msgspec.Meta(ge=0)]]] | UnsetType = UNSET
    """For a field that joins several lists, their lengths. Each of them must then name a row."""
    pieces: dict[OutsideRole, Annotated[int, msgspec.Meta(ge=1, le=MAX_PIECES)]] | UnsetType = UNSET
    """For an outside set that is no collection: the job waits for so many requests with its rows."""
    exports: Annotated[list[Link], msgspec.Meta(max_length=MAX_LINKS)] | UnsetType = UNSET
    """The collections that those rows are from. Their purges then reach the job."""
    recompute: bool = False
    priority: Priority | UnsetType = UNSET
    """Among the team's own jobs. A low one also yields to other teams'."""
    timeout: Timeout | None = None
    """Without one a job may take any time, but is refused once its data has been out of reach for 120 s."""

    @property
    def kind(self) -> str:
        return "select" if self.ids is None else "score"


class SubmitRefresh(Submit, frozen=True, kw_only=True):
    """One that names an earlier job, as read from JSON, where a default differs from nothing."""

    named: tuple[str, ...]
    """The fields that it gives anew."""


class Finish(msgspec.Struct, frozen=True):
    """When a machine ended its part of a stage, and what that part was."""

    machine: str
    place: int
    """So many machines were done then."""
    seconds: float
    tasks: int
    cpu_seconds: float


class StageTrace(msgspec.Struct, kw_only=True):
    """One stage of a job. Round 0 is preparation."""

    name: str
    round: int
    tasks: int
    done: int = 0
    cached: int = 0
    retries: int = 0
    seconds: float = 0.0
    cpu_seconds: float = 0.0
    peak_memory: int = 0
    """Bytes: the most that one node held while it ran a task of this stage."""
    bytes_moved: int = 0
    """Bytes that the stage's tasks pulled."""
    times: dict[str, tuple[float, float]] = {}
    """Where a task's seconds went, as (median, most): to `dispatch`, which is planning, queueing at the
    coordinator and messages both ways; to `pull` its inputs; to `wait` for its turn; and to `run`.
    `order` is the messages' part of `dispatch`. A box is `idle` from its last answer until the stage ends."""
    finishes: list[Finish] = []
    """Of ten machines or more: those with which half and nine tenths were done, and the last three."""
    picks: int = 0
    """The candidates that the level below sent to this stage."""
    demand: int = 0
    """The rows of demand that it sent. A root over regions gets edges to the rows instead."""
    reason: str = ""
    """Why the plan chose these sizes."""

    @staticmethod
    def of(stage: Stage) -> "StageTrace":
        planned = {name: getattr(stage, name) for name in ("round", "picks", "demand", "reason")}
        return StageTrace(name=stage.name.partition("#")[0], tasks=stage.size, **planned)


class Failure(msgspec.Struct, frozen=True):
    """The body of every error reply. `status` is the HTTP status of the error's class."""

    error: str
    status: int


class Cited(msgspec.Struct, frozen=True, kw_only=True):
    """A snapshot that a job reads besides its own."""

    role: Role
    collection: str
    uid: str
    snapshot: str
    digest: str


class JobInfo(msgspec.Struct, kw_only=True):
    job: str
    kind: str
    team: str
    collection: str
    snapshot: str
    request: Request
    lists: dict[str, str] = {}
    """The size and digest of the request's lists of IDs."""
    options: dict[str, Any] | UnsetType = UNSET
    """Those of a job that gives verdicts, such as dedup's `threshold`."""
    reads: list[Cited] | UnsetType = UNSET
    given_where: str | UnsetType = UNSET
    against_pieces: int | UnsetType = UNSET
    pieces: dict[OutsideRole, int] | UnsetType = UNSET
    exported_from: str | UnsetType = UNSET
    """The collection of which those pieces are an export."""
    exported_uid: str | UnsetType = UNSET
    exports: list[Link] | UnsetType = UNSET
    """All such collections, if there are several."""
    against_note: str | UnsetType = UNSET
    save_as: str | UnsetType = UNSET
    """The annotation that it makes or updates."""
    state: State
    submitted: float
    """Unix time."""
    seconds: float
    step: int = 0
    """Grows whenever there is progress to show."""
    trace: list[StageTrace] = []
    waiting_for: str | None = None
    failure: Failure | None = None
    kept: bool = False
    """The result and its snapshot stay until the job is deleted."""
    repeatable: bool = True
    """False once a finished job's snapshot or one of its lists is gone. Its picks and their figures stay."""

    @property
    def updated(self) -> Cited | None:
        """The annotation as it was before this job, if that is an update."""
        return next((each for each in self.reads or () if each.role == "update"), None)

    @property
    def awaited(self) -> dict[str, int]:
        """The pieces that it is sent, by their role."""
        return {"against": self.against_pieces} if self.against_pieces else dict((self.pieces or {}).items())


class Picks(msgspec.Struct, kw_only=True):
    ids: list[int | str] | None
    """In rank order, as the result will have them. Null while they may still change."""
    failure: Failure | None = None
    """Why there will be none."""


class Result(msgspec.Struct, kw_only=True):
    job: str
    collection: str
    snapshot: str
    snapshot_digest: str
    reads: list[Cited] = []
    """The snapshots of the annotations and the outside sets that it read."""
    pinned: list[Cited] = []
    """Those of them that the request named. Release 0.7.0 did not say."""
    algorithm: int
    partitions: int
    request: Request
    lists: dict[str, str] = {}
    """The size and digest of the request's lists of IDs, such as `given`."""
    outside: dict[str, str] = {}
    """The size and digest of each outside set's vectors, whatever their order and IDs."""
    given_where: str | None = None
    """The filter whose rows are among the `given` ones."""
    given_list: bool | None = None
    """With that filter: whether the job had a list of given points too. Release 0.7.0 did not say."""
    origins: dict[str, str] = {}
    """What the columns that its filters read were written as. That decides too, and no digest covers it."""
    seed: int
    k: int
    points: int
    excluded: int = 0
    """Rows of the snapshot that the list `exclude` names."""
    given_points: int = 0
    """Rows of the snapshot that the list `given` names; 0 in results of algorithm 1."""
    matched: dict[str, int] = {}
    """Rows of the snapshot that the lists `candidates_ids` and `represent_ids` name."""
    groups_left_out: int = 0
    """Groups with neither a pick nor a given point."""
    crowded: bool = False
    """Most picks are near copies of another pick, while some points are far from all."""
    cut_short: bool = False
    """With a least gain: k ended the list, or a group's part of it, and a row was seen to gain enough."""
    cut_unchecked: bool = False
    """k ended it, and the job was too large to tell whether another row would gain enough."""
    near_copies: int | None = None
    """With a target: the picks that have a cosine of 0.95 or more to one of its rows."""
    refreshed: str | None = None
    """The earlier job that this one refreshes."""
    unchanged: int | None = None
    """How many of that job's picks stay."""
    ran_cold: str | None = None
    """Why the refresh did not start from those picks, if it did not."""
    rounds: int
    seconds: float
    value: float
    given_value: float
    certified_share: float
    """A proven lower bound on value / optimum."""
    random_value_estimate: float
    """An estimate, from a sample, of a random subset's value."""
    finalist: str
    repeatable: bool = True
    """As in JobInfo. If a purge made it false, `map`, `examples` and `groups` are empty."""
    trace: list[StageTrace] = []
    map: MapPoints = MapPoints()
    examples: Examples = Examples()
    groups: dict[str, list[Group]] = {}
    """For each of `columns` that has few values, how many points and picks have each."""
    warnings: list[str] = []
    """What the figures alone would not make plain, such as picks that gain nothing."""
    ids: Ids = []
    gains: list[float] = []
    represents: list[int | float] = []
    columns: dict[str, Any] = {}
    """A list of values for each of the request's columns. In Python the vectors are one 2-D array."""
