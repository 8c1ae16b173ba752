"""Messages about collections. C stands for /v1/collections/{collection}; a `?` marks a query string.

POST   /v1/collections                CreateCollection -> CollectionInfo
GET    /v1/collections                -> list[CollectionInfo]
GET    C                              -> CollectionInfo
DELETE C                              ?Drop -> null
POST   C/rows                         ?Write, an Arrow stream or Rows -> Written
POST   C/deletes                      ?Write, Delete -> Deleted
GET    C/purges/{purge}               -> PurgeInfo
POST   C/snapshots                    CreateSnapshot -> SnapshotInfo
GET    C/snapshots                    ?Named -> list[SnapshotInfo], oldest first
DELETE C/snapshots/{snapshot}         -> null
GET    C/snapshots/{snapshot}/rows    ?Export -> an Arrow stream with the columns "$id", "$vector", attributes
POST   C/snapshots/{snapshot}/rows    Export -> the same
GET    C/snapshots/{snapshot}/export  ?Export -> a Parquet file, as `medoid export` writes
POST   C/turns                        TakeTurn -> Turn; the collection need not exist yet
DELETE C/turns/{import_id}            -> null, unless an import has begun in that turn
POST   C/imports                      BeginImport -> ImportInfo
GET    C/imports                      -> list[ImportInfo], the unfinished ones
POST   C/imports/{import_id}/finish   -> ImportInfo
DELETE C/imports/{import_id}          -> null; it is discarded with its rows

Every call may be sent again, to any coordinator, if it keeps its request ID.
"""

import hashlib
import re
from typing import Annotated, Any

import msgspec

from medoid.api.export import Selecting
from medoid.api.purges import PurgeInfo
from medoid.api.tables import TableImport, TableVersion
from medoid.errors import HIDDEN, without_credentials
from medoid.rows.placement import DEFAULT_PLACEMENT_KEY
from medoid.rows.schema import AttributeType, IdType, Schema, VectorType

NAME_PATTERN = r"^[A-Za-z0-9][A-Za-z0-9_.-]{0,127}\Z"
AUTOMATIC = "auto-"
"""How the names of automatic snapshots start, and no others."""
PART_WAITS = 30.0
"""Seconds for which a part of an import may wait for the sealing of earlier ones."""
MAX_LISTS = 2_000
MAX_BODY = 256 << 20
MAX_DELETE = 1_000_000
EVERY_FILE = ""
_SOURCE_LENGTH = 1024
_DIGESTED = "sha256:"

Name = Annotated[str, msgspec.Meta(pattern=NAME_PATTERN)]
RequestId = Annotated[str, msgspec.Meta(pattern=r"^[A-Za-z0-9_-]{1,64}\Z")]


class CreateCollection(
    msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, omit_defaults=True
):
    name: Name
    dim: int = 0
    annotates: Name | None = None
    """Make an annotation of that collection: it has no vectors, and its IDs and placement are that one's."""
    id_type: IdType = "int64"
    vector_type: VectorType = "float32"
    attributes: dict[str, AttributeType] = {}
    """Inserts may add more."""
    partitions: int | None = None
    """Fixes the count, unless `split_at` is given too."""
    expected_rows: Annotated[int, msgspec.Meta(ge=0)] | None = None
    """Sets the first partition count if `partitions` does not."""
    split_at: Annotated[int, msgspec.Meta(ge=100, le=1 << 40)] | None = None
    """The partitions double whenever they average more rows than this. By default 250,000."""
    placement_key: Annotated[int, msgspec.Meta(ge=0)] = DEFAULT_PLACEMENT_KEY
    request_id: RequestId | None = None


MAX_LINKS = 100
"""Collections of which one job is sent exports."""


class Link(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, omit_defaults=True):
    to: Name
    """The collection whose IDs are in the column `nearest`. It may have been dropped."""
    uid: str | None = None
    """By default, the last one that had the name."""


class CollectionInfo(msgspec.Struct, frozen=True, kw_only=True):
    name: str
    uid: str
    """Never reused, even if the name is."""
    owner: str
    schema: Schema
    partitions: int
    split_at: int | None = None
    """None if the partition count is fixed."""
    placement_key: int
    created: float
    """Unix time."""
    rows: int
    """Live rows when the collection was last sealed, a few seconds ago at most."""
    ticket: int
    """The cluster's own clock, for `Write.ticket`."""
    request_window: float
    """Seconds for which a ticket is good."""
    id_columns: list[str] | None = None
    """The columns from which its imports took their IDs. None if any import did not say."""
    left_out_columns: list[str] | None = None
    """Those of its imports' files that could hold IDs, and were not stored. None if any did not say."""
    annotates: str | None = None
    """For an annotation, its parent."""
    annotates_uid: str | None = None
    linked_to: str | None = None
    """The collection whose IDs an annotation's `nearest` holds."""
    against_note: str | None = None
    """That of the match that saved or last updated this annotation."""


class Find(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    dropped: bool = False
    """Stand for the team's dropped collections of this name. Only a purge can be sent to the reply's uid."""


class Drop(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    uid: str | None = None
    """Drop only this collection and never a later one of its name; succeed if it is gone already."""


class Write(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """What makes a write take effect once, however often it is sent."""

    request_id: RequestId | None = None
    ticket: Annotated[int, msgspec.Meta(ge=0)] | None = None
    """The ticket of a recent reply, and the same one in every retry. Once it is older than the request
    window, the write is refused. Without a ticket, a retry that late counts as a new write."""
    import_id: RequestId | None = None
    part: Annotated[int, msgspec.Meta(ge=0, lt=1 << 40)] | None = None
    """With `import_id`, in place of a ticket. Each part lands once, and is refused if it comes again with
    other rows. A `request_id` then names the rows, in place of the body's bytes. Where parts share an ID the
    highest part wins, in whatever order they arrive."""
    id_column: str | None = None
    vector_column: str | None = None
    """For an Arrow body whose columns leave a doubt."""


class Rows(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    rows: list[dict[str, Any]]
    """Such as {"id": 7, "vector": [0.5, 1], "source": "web"}."""


class Written(msgspec.Struct, frozen=True, kw_only=True):
    rows: int
    ticket: int


class Delete(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    ids: Annotated[list[int | str], msgspec.Meta(max_length=MAX_DELETE)]
    find_snapshots: bool = True
    purge: bool = False
    """Also erase the rows from every snapshot, result and file."""
    dry_run: bool = False
    """With `purge`: change nothing, and say what would be touched."""
    list_sizes: Annotated[list[Annotated[int, msgspec.Meta(ge=0)]], msgspec.Meta(max_length=MAX_LISTS)] = []
    """With `purge`: the lengths of the lists that `ids` joins. The purge then says which name no row."""
    during: RequestId | None = None
    """An import's ID. The delete is staged with that import, and takes effect with it. With a request ID it
    is staged once."""


class Deleted(Written, frozen=True, kw_only=True):
    snapshots: dict[str, int] = {}
    """How many of the IDs each snapshot still holds: all named ones, and the newest 100 others."""
    more_automatic: int = 0
    """How many older automatic snapshots hold some too."""
    unchecked: list[str] = []
    """Snapshots that could not be searched just now, and may hold some too."""
    purges: list[PurgeInfo] = []
    """One for each request that asked for a purge."""
    never_purged: bool = False
    """No earlier purge is known to have had just these IDs, so if none matches, that is a miss."""


class CreateSnapshot(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    name: Name | None = None
    """Without one the snapshot is automatic, and expires."""
    partial: bool = False
    """Name it even while an import is unfinished. It has none of that import's rows."""
    request_id: RequestId | None = None


class SnapshotInfo(msgspec.Struct, frozen=True, kw_only=True):
    name: str
    collection: str
    epoch: int
    rows: int
    digest: str
    schema: Schema
    partitions: int
    automatic: bool
    created: float
    """Unix time."""
    tables: tuple[TableVersion, ...] = ()
    """The version of each of the last eight tables that had been imported by then."""


class Fresh(msgspec.Struct, forbid_unknown_fields=True):
    partial: bool = False
    """Go ahead although an import is unfinished."""


class Named(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    name: str | None = None
    """Only this snapshot."""


class Export(Selecting, frozen=True, kw_only=True):
    partition: Annotated[int, msgspec.Meta(ge=0)] | None = None
    """Only this partition's rows."""
    count: Annotated[int, msgspec.Meta(ge=0)] = 1
    """Or those of so many partitions, from that one on."""


class MadeIds(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """An import's IDs are PREFIX/FILE/ROW. It is refused if an earlier one made them from other content."""

    prefix: str
    files: dict[str, RequestId]
    """A digest of each file's content, by its name. Release 0.7.0 may give the empty name, for all."""
    rows: dict[str, Annotated[int, msgspec.Meta(ge=0)]] = {}
    """How many each file has, for the import that replaces it."""
    replace: bool = False
    """Take the IDs of other files."""


class Original(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    collection: Name
    snapshot: Name


class ColumnsRead(msgspec.Struct, frozen=True):
    """What tells whether a later list of IDs is of the right column. Each is None if it is not known."""

    ids: list[str] | None = None
    left_out: list[str] | None = None


class ImportPlan(msgspec.Struct, frozen=True, omit_defaults=True):
    """What was decided from the state of the collection when an import began. Every later run follows it."""

    input: RequestId
    """A digest of the files and options alone."""
    schema: Schema
    passed: Annotated[bytes, msgspec.Meta(max_length=1 << 17)] = b""
    """A bit for each file, which is set if it is known and so passed over."""
    table: TableImport | None = None


class TakeTurn(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """An import that takes long to examine its files does this first. Whatever starts later then wins."""

    annotates: Name | None = None
    """The parent, if the import is to create an annotation."""


class Turn(msgspec.Struct, frozen=True):
    import_id: str
    is_upgraded: bool = False
    """Whether no coordinator of release 0.7.0 can be left to carry the import out."""


class Sent(msgspec.Struct, frozen=True, omit_defaults=True):
    """What an import must have in order to be finished."""

    rows: int
    distinct: bool = False
    """No two different rows with one ID, since its rows have no order."""


class Skipped(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    ids: list[int | str]
    """Of the bad rows that a table's import has left out. The collection keeps its rows of these."""


class BeginImport(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, omit_defaults=True):
    fingerprint: Annotated[str, msgspec.Meta(min_length=1, max_length=256)]
    """Identifies the input. An unfinished import with the same fingerprint is resumed."""
    source: Annotated[str, msgspec.Meta(max_length=_SOURCE_LENGTH)] = ""
    """A description for people. The user, password and query of any URL in it are dropped."""
    made_ids: MadeIds | None = None
    copy_of: Original | None = None
    """The collection then knows, as its original does, from which files its IDs were made."""
    plan: ImportPlan | None = None
    """An unfinished import with the same plan is resumed too."""
    turn: RequestId | None = None
    """By default it takes one now. An import of the same input that was finished since is the answer."""
    seen: Any = None
    """Clients of release 0.6.0 send it. It has no effect."""

    def __post_init__(self) -> None:
        hide_credentials(self)


class ImportInfo(msgspec.Struct, frozen=True, kw_only=True):
    import_id: str
    collection: str
    fingerprint: str
    source: str
    started: float
    """Unix time."""
    rows: int
    """Rows staged so far, by this run and earlier ones."""
    parts: list[int] = []
    """The parts that are committed and need not be sent again."""
    request_ids: dict[int, str] = {}
    """Of those parts that had one, in the reply to a beginning. They show whether the input is the same."""
    replaced: int | None = None
    """Once finished: how many of its rows had an ID that was there already."""
    gave_way: int = 0
    """Once finished: how many of its rows lost to changes that started after it."""
    deleted: int = 0
    """Once finished: how many rows of its table's earlier version it has deleted."""
    outdated: dict[str, int | None] = {}
    """In the reply to a beginning: the files that replace others, each with the most rows that those had, if
    that is known. Before it finishes, the importer deletes those of their IDs that it has not written."""
    plan: ImportPlan | None = None
    superseded: bool = False
    """A later import of the same paths has been finished, so named snapshots do not wait for this one."""
    restaged: bool = False
    """In the reply to a beginning: a restore or a loss has taken its parts, so all must be sent again."""

    def __post_init__(self) -> None:
        hide_credentials(self)
        if HIDDEN in self.source or self.fingerprint.startswith(
            _DIGESTED
        ):  # a guess at the URL could be tested
            msgspec.structs.force_setattr(self, "fingerprint", HIDDEN)


def hide_credentials(record: Any) -> None:
    """In the `source` and `fingerprint` of an import, whichever client or release wrote them."""
    # A source may have been cut short in the middle of a credential.
    source = re.sub(r"://[^/\s]*(?=\.\.\. [0-9a-f]{16}$)", f"://{HIDDEN}", record.source)
    msgspec.structs.force_setattr(record, "source", without_credentials(source)[:_SOURCE_LENGTH])
    if without_credentials(record.fingerprint) != record.fingerprint:
        digest = hashlib.sha256(record.fingerprint.encode()).hexdigest()
        msgspec.structs.force_setattr(record, "fingerprint", _DIGESTED + digest)
