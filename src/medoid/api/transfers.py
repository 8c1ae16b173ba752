"""Transfers: imports and exports that the nodes carry out. C stands for /v1/collections/{collection}.

POST   C/transfers/import          ImportFiles -> TransferInfo
POST   C/transfers/export          ExportRows -> TransferInfo
GET    /v1/transfers               -> list[TransferInfo], without their notes and bad rows
GET    /v1/transfers/{transfer}    ?Watch -> TransferInfo
GET    /v1/transfers/{transfer}/running -> bool, for any team
DELETE /v1/transfers/{transfer}    -> TransferInfo; it is cancelled, and the same request resumes it
GET    C/known-files               -> KnownFiles
POST   C/imports/{import_id}/files KnownFiles -> null; they are known once that import is finished
"""

from collections.abc import Mapping
from typing import Annotated, Any, Literal

import msgspec
from msgspec.structs import force_setattr
from xxhash import xxh3_64_hexdigest

from medoid.api.collections import RequestId
from medoid.api.export import Selecting
from medoid.api.jobs import Failure
from medoid.api.locations import decoded
from medoid.api.tables import TableVersion
from medoid.errors import BadRequest, Conflict, without_credentials
from medoid.rows.schema import AttributeType

MAX_FILES = 100_000
MAX_LISTED = 100_000
"""Of the bad rows that a transfer has skipped."""

_Text = Annotated[str, msgspec.Meta(max_length=4096)]
_Count = Annotated[int, msgspec.Meta(ge=0)]
_Mark = Annotated[str, msgspec.Meta(pattern=r"^[0-9a-f]{16}\Z")]


class ImportFiles(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, omit_defaults=True):
    """The options are those of `medoid import`. The collection is created if need be."""

    paths: Annotated[list[_Text], msgspec.Meta(min_length=1, max_length=MAX_FILES)]
    """URLs or absolute paths of files, folders or patterns, all in the team's locations."""
    metadata: Annotated[list[_Text], msgspec.Meta(max_length=MAX_FILES)] | None = None
    id_column: _Text | None = None
    vector_column: _Text | None = None
    attributes: list[_Text] | None = None
    types: dict[_Text, AttributeType] | None = None
    id_from_path: _Text | None = None
    table_version: int | _Text | None = None
    table_sign: _Text | None = None
    """Python's client sends it for a table's object. The import is refused if the path has another table."""
    on_bad_row: Literal["refuse", "skip"] = "refuse"
    as_given: bool = False
    replace: bool = False
    skip_known: bool = False
    partitions: int | None = None
    expected_rows: _Count | None = None
    placement_key: _Count | None = None
    turn: RequestId | None = None
    """One that the sender has taken. By default the transfer takes its own."""

    def __post_init__(self) -> None:
        force_setattr(self, "paths", list(map(decoded, self.paths)))
        force_setattr(self, "metadata", self.metadata and list(map(decoded, self.metadata)))

    @property
    def places(self) -> list[str]:
        return [*self.paths, *(self.metadata or ())]


class ExportRows(Selecting, frozen=True, kw_only=True):
    """The options are those of `medoid export`."""

    folder: Annotated[str, msgspec.Meta(max_length=1024)]
    """A URL or an absolute path, in a location where the nodes may write for the team."""
    snapshot: _Text | None = None
    """By default a fresh one."""
    partial: bool = False

    def __post_init__(self) -> None:
        force_setattr(self, "folder", decoded(self.folder))

    def check(self) -> None:
        if self.partial and self.snapshot is not None and not self.with_:
            raise BadRequest("partial applies to a fresh snapshot, not to a named one")
        if not self.folder:  # as an unset variable gives
            raise BadRequest("an export needs a folder or a URL")


class Watch(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    wait: Annotated[float, msgspec.Meta(ge=0, le=60)] = 0
    """Seconds for which to wait for its end."""


class SkippedRow(msgspec.Struct, frozen=True):
    row: int
    id: Any
    reason: str
    file: str | None


class TransferInfo(msgspec.Struct, kw_only=True):
    transfer: str
    kind: Literal["import", "export"]
    collection: str
    team: str
    started: float
    """Unix time."""
    state: Literal["running", "done", "failed", "cancelled"] = "running"
    import_id: str | None = None
    """Once the import has begun. If the transfer fails after that, the same request resumes it."""
    paths_digest: str | msgspec.UnsetType = msgspec.UNSET
    """The same for the imports of the same paths, metadata and columns."""
    folder: str = ""
    """Where an export goes. The next three say what it is of."""
    snapshot: str = ""
    digest: str = ""
    annotations: list[str] = []
    files: int = 0
    known_files: int = 0
    """Those that were passed over."""
    expected_rows: int = 0
    """For an export with a filter, an estimate from the partitions so far."""
    rows: int = 0
    """Those that are durable."""
    resumed: int = 0
    """Those of them that an earlier transfer had written."""
    replaced: int = 0
    gave_way: int = 0
    deleted: int = 0
    table: TableVersion | None = None
    bytes_written: int = 0
    skipped_rows: int = 0
    skipped: list[SkippedRow] = []
    """The first 100,000, once it has ended."""
    ignored_columns: list[str] = []
    notes: list[str] = []
    """What it reads, and then anything that it leaves out or doubts."""
    failure: Failure | None = None


def digest_of_paths(paths: list[str], options: Mapping[str, Any]) -> str:
    lists, kept = (paths, options.get("metadata") or ()), options.get("attributes")
    places = [[without_credentials(each).rstrip("/") for each in some] for some in lists]
    columns = [options.get(key) for key in ("id_column", "vector_column", "id_from_path")]
    return xxh3_64_hexdigest(ascii([places, columns, None if kept is None else sorted(kept)]).encode())


def folder_taken(by: TransferInfo) -> Conflict:
    return Conflict(f"another export is writing to {by.folder}; let transfer {by.transfer} end, or cancel it")


class KnownFiles(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    marks: dict[_Mark, _Mark]
    """For a digest of each file's place, one of its version."""
    passed: dict[_Mark, _Mark] = {}
    """The same of the known files that an import passes over."""
    seen: Any = None
    """Clients of release 0.6.0 send it. It has no effect."""
