"""Messages about the jobs that give a *verdict* on each of any number of rows.

POST /v1/jobs/dedup                 SubmitDedup -> JobInfo
POST /v1/jobs/downsample            SubmitDownsample -> JobInfo
POST /v1/jobs/match                 SubmitMatch -> JobInfo
POST /v1/jobs/{job}/against?piece=  rows, as for an insert -> null; with &role=, of an outside set
GET  /v1/jobs/{job}/result          -> Verdicts
GET  /v1/jobs/{job}/rows?part=      -> an Arrow stream, or JSON lines
"""

from typing import Annotated, Any, ClassVar

import msgspec
from msgspec import UNSET, UnsetType
from xxhash import xxh3_128_hexdigest

from medoid.api.collections import MAX_LINKS, Link, Name
from medoid.api.jobs import Cited, JobId, Priority, StageTrace, Timeout
from medoid.jobs.match.against import MAX_PIECES

VERDICTS_KEY = b"medoid.verdicts"
"""A table of verdicts has its Verdicts as JSON under this key."""
PIECES_KEY = b"medoid.pieces"
"""A stored result has the digests of the pieces that its match was sent, which are then deleted."""


class SubmitVerdicts(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """The fields are as in Submit."""

    kind: ClassVar[str]
    collection: str
    snapshot: str | None = None
    partial: bool = False
    job: JobId | None = None
    where: str | list[str] | None = None
    with_: str | list[str] | UnsetType = msgspec.field(default=UNSET, name="with")
    allow_unjudged: bool | UnsetType = UNSET
    save_as: Name | UnsetType = UNSET
    seed: int = 0
    priority: Priority | UnsetType = UNSET
    timeout: Timeout | None = None


class SubmitUpdatable(SubmitVerdicts, frozen=True, kw_only=True, forbid_unknown_fields=True):
    update: Name | UnsetType = UNSET
    """An annotation that such a job saved. Judge only what has changed, with that job's options."""


class SubmitDedup(SubmitUpdatable, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Drop near copies: every row is kept, or has a kept row with a cosine of at least `threshold`."""

    kind: ClassVar[str] = "dedup"
    threshold: float | None = None
    """Only an update needs none."""
    prefer: str | None = None
    """A column. Among near copies, the row with the highest value is kept."""


class SubmitDownsample(SubmitVerdicts, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Keep a large share of the rows, so that every row has a kept one with a high cosine."""

    kind: ClassVar[str] = "downsample"
    keep: int | float | str
    """A share, as "30%" or 0.3, or a whole number of rows."""


class SubmitMatch(SubmitUpdatable, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Find each row's nearest among other rows. Give one of `above`, `below` and `top`."""

    kind: ClassVar[str] = "match"
    against: str | None = None
    """COLLECTION or COLLECTION@SNAPSHOT."""
    against_pieces: Annotated[int, msgspec.Meta(ge=1, le=MAX_PIECES)] | None = None
    """In its place: the job waits for so many requests with rows."""
    exported_from: Name | msgspec.UnsetType = msgspec.UNSET
    """The collection that those rows are from. Its purges then reach the answer."""
    exported_uid: Name | msgspec.UnsetType = msgspec.UNSET
    """That collection's. Without it, so do the purges of all that have had its name."""
    exports: Annotated[list[Link], msgspec.Meta(max_length=MAX_LINKS)] | UnsetType = UNSET
    """In place of those two, if the rows are from several collections."""
    against_note: Name | UnsetType = UNSET
    """Any name, which the annotation shows. By it a client finds its own note of where it read those rows."""
    above: float | None = None
    """Only the rows with this cosine or more."""
    below: float | None = None
    """Only the others."""
    top: int | None = None
    """Only so many rows, with the highest cosines."""


class Verdicts(msgspec.Struct, kw_only=True, omit_defaults=True):
    """The figures of such a job. They name no row."""

    job: str
    kind: str
    collection: str
    snapshot: str
    snapshot_digest: str
    reads: list[Cited] = []
    updated: str | None = None
    """The annotation, if this was an update. Its figures and rows are then of the rows that it judged."""
    against_digest: str | None = None
    """Of the rows that were sent to be matched against."""
    exported_from: str | None = None
    """The collection that they were from, if the job was told."""
    exported_uid: str = ""
    exports: list[Link] = []
    """All such collections, if there are several."""
    algorithm: int
    partitions: int
    request: dict[str, Any]
    seed: int
    points: int
    """Rows that passed the filter."""
    rows: int
    """Rows in the answer."""
    kept: int | None = None
    copies_left_estimate: int | None = None
    """From a sample: the kept rows that have a kept near copy."""
    copies_left_error: int | None = None
    """Its standard error."""
    assigned_value: float | None = None
    """The exact sum of the similarities, with those below 0 as 0. The kept rows' value is at least this."""
    value_estimate: float | None = None
    """From a sample: that sum if every row had its nearest kept row, as in the value of a `select`."""
    value_error: float | None = None
    """Its standard error."""
    parts: int
    """In how many the rows can be fetched."""
    rounds: int
    seconds: float
    trace: list[StageTrace]


def digest_of_pieces(digests: list[str]) -> str:
    """The `against_digest` of rows that came in pieces with these digests."""
    return xxh3_128_hexdigest(msgspec.json.encode([digests]))
