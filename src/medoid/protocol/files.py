"""The calls that a node answers about its files."""

import msgspec

from medoid.net.wire import Rpc
from medoid.rows.digest import Tally
from medoid.rows.placement import Span
from medoid.rows.schema import Schema
from medoid.storage.preparing import Prepared, Shape


class FileRef(msgspec.Struct, frozen=True, array_like=True, omit_defaults=True, gc=False):
    """A file, and the nodes to ask for it."""

    name: str
    size: int
    digest: str
    urls: tuple[str, ...]
    is_tail: bool = False
    """It has rows of all partitions, so every node reads it."""
    shift: int = 0
    """What is added to the epochs in it, if an import staged it."""


class Piece(msgspec.Struct, frozen=True, array_like=True):
    """A range of hashes, and the segments that hold its rows, maybe among others."""

    segments: tuple[FileRef, ...]
    span: Span


class Rows(msgspec.Struct, frozen=True):
    """The rows that were live at an epoch. The reply's bulk is their table."""

    piece: Piece
    epoch: int
    schema: Schema
    since: int | None = None
    """Only those that were live at this earlier epoch too. With `changed`, only the others."""
    changed: bool = False


class Join(msgspec.Struct, frozen=True, array_like=True):
    """Where some of a partition's columns are, if not with its vectors."""

    pieces: tuple[Piece, ...]
    epoch: int
    names: dict[str, str]
    """For each of those columns, its name there."""
    size: int
    since: int | None = None
    """In place of stored values, its one column marks the rows that are CHANGED or UNCHANGED since then."""


class PartitionRef(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    """All that a node needs to load one partition at one snapshot."""

    index: int
    rows: int
    size: int
    """About how many bytes of its files are its own."""
    holders: tuple[str, ...]
    """The names of the nodes that store it, first choice first."""
    epoch: int
    schema: Schema
    pieces: tuple[Piece, ...]
    """More than one if it has been split since the snapshot."""
    joins: tuple[Join, ...] = ()

    @property
    def wanted(self) -> list[Rows]:
        return [Rows(piece, self.epoch, self.schema) for piece in self.pieces]


class Target(msgspec.Struct, frozen=True, array_like=True):
    """A node that may take a copy."""

    name: str
    machine: str
    url: str
    rack: str = ""


class Put(msgspec.Struct, frozen=True):
    """Store the bulk bytes durably."""

    name: str
    digest: str
    stamp: int
    use_reserve: bool = True
    only_deletes: bool = False
    """Such a batch may have half of the reserve, or a full disk could never be freed."""


class Spread(msgspec.Struct, frozen=True):
    """Write the bulk bytes to three of the targets. The reply names them."""

    put: Put
    targets: list[Target]


class TakeIn(msgspec.Struct, frozen=True, kw_only=True):
    """Check the Arrow stream in the bulk, make a batch file of it, and write that to three of the targets."""

    shape: Shape
    id_column: str | None
    vector_column: str | None
    name: str
    stamp: int
    targets: list[Target]
    most: int
    """The reply is None, and nothing is written, if the file would be empty or larger than this."""


class Taken(msgspec.Struct, frozen=True):
    prepared: Prepared
    name: str
    size: int
    digest: str
    holders: tuple[str, ...]


class Read(msgspec.Struct, frozen=True):
    """The same sections, or all, of each file. The reply has their sizes, and the bulk their bytes."""

    files: list[tuple[str, str]]
    """Names and digests."""
    sections: tuple[int, ...] | None


class Slices(msgspec.Struct, frozen=True):
    """Some rows of each file. The reply's bulk has a table for each, and the reply their sizes."""

    files: list[tuple[str, str, tuple[Span, ...]]]
    """Names, digests, and the rows that are wanted."""
    columns: list[str] | None
    are_batches: bool


class LookUp(msgspec.Struct, frozen=True):
    """The bulk has sorted hashes, and the reply's the keys of all their versions, if there are any."""

    pieces: list[Piece]


class ReadPart(msgspec.Struct, frozen=True):
    """Some bytes of a file that is too large to hold. They are the reply's bulk."""

    name: str
    digest: str
    offset: int
    size: int


class Copy(msgspec.Struct, frozen=True):
    """Hold a sound copy, fetching one if need be."""

    file: FileRef
    stamp: int
    use_reserve: bool = True


ANY_STAMP = 1 << 62


class Remove(msgspec.Struct, frozen=True):
    names: list[str]
    stamped_before: int


class Space(msgspec.Struct, frozen=True):
    device: int
    """Tells the disks of one box apart."""
    free: int
    spilled: int = 0
    """The bytes of this node's memos and outputs of tasks, which make way for files."""
    owed: int = 0
    """What is used of the reserve."""
    reserve: int = 1 << 30


class Inventory(msgspec.Struct, frozen=True, kw_only=True):
    """The sound files that a node holds: what changed since the version that the caller named."""

    version: str
    whole: bool
    """The node did not know that version, so `added` is everything."""
    added: list[str]
    removed: list[str]
    damaged: list[str]
    full: bool
    space: Space | None = None
    latest_stamp: int = 0
    """Of any copy, if it is `whole`."""
    stuck: list[str] = []
    """Those that its disk refuses to delete."""
    hangs: bool = False
    """A read from its disk is long overdue."""


class BulkBatch(msgspec.Struct, frozen=True, array_like=True):
    file: FileRef
    order: int
    origin: int
    splits_since: int = 0
    """How often the partitions have doubled since it was cut."""
    is_ranged: bool = False
    """It is one table. Otherwise it has a section for each partition."""


class Gather(msgspec.Struct, frozen=True):
    """Pull a span of some ranged batches, about `size` bytes, and keep it in memory as a lot."""

    name: str
    batches: list[BulkBatch]
    span: Span
    size: int
    is_patient: bool
    """As in `Seal`."""


class Lot(msgspec.Struct, frozen=True, array_like=True):
    """Rows that a node has gathered."""

    url: str
    name: str
    batches: list[BulkBatch] = []
    """In case that node fails. A first attempt is not told, or every order would list every batch."""


class Seal(msgspec.Struct, frozen=True, kw_only=True):
    """Make one tablet's segment for an epoch. The bulk holds its writes from the small batches."""

    partition: int
    """The first of the span. Release 0.6.0 requires it."""
    span: Span = Span()
    epoch: int
    schema: Schema
    batches: list[BulkBatch]
    lots: list[Lot] = []
    """They have the tablet's rows of further bulk batches."""
    is_patient: bool = False
    """It is part of an import on many machines, so its calls are made `patiently`."""
    size: int
    """About how many bytes of the bulk batches are this tablet's."""
    rows: int = 0
    """At most about how many rows it is sent in all."""
    inline: list[int]
    """The size of each table in the bulk."""
    known: int | None = None
    """For the tail, the size of one more table: the keys of the rows' versions that `segments` lack."""
    most_outdated: int = 0
    """The bytes of `Built.outdated` that are wanted. The tail gets all."""
    oldest_import: int = 0
    """The turn of the oldest unfinished import, if there is one."""
    segments: list[FileRef]
    fold: int
    """How many of the newest segments the new one takes in."""
    folded_size: int = 0
    """About how many of their bytes are this tablet's, if not all."""
    name: str
    stamp: int
    targets: list[Target]


class Compact(msgspec.Struct, frozen=True, kw_only=True):
    """Merge consecutive segments."""

    segments: list[FileRef]
    span: Span = Span()
    size: int = 0
    """About how many of their bytes are in the span, if not all."""
    epochs: list[int] | None
    """If the segments are the tablet's oldest: the epochs at which it must stay readable."""
    imports: list[int] = []
    """The numbers of the unfinished ones."""
    name: str
    stamp: int
    targets: list[Target]


class Thin(Compact, frozen=True, kw_only=True):
    """Write one segment again, without the rows that nobody can see at the `epochs` or afterwards."""

    later: list[FileRef]
    """The tablet's segments after it. Only their keys are read."""


class Patch(msgspec.Struct, frozen=True, kw_only=True):
    """Compare a tablet with what an import has staged for it. The new segment has the versions that win."""

    span: Span
    segments: list[FileRef]
    staged: list[FileRef]
    versions: int
    """About how many are compared in the span."""
    turn: int
    epoch: int
    most_outdated: int
    """The bytes of fingerprints that are wanted."""
    name: str
    stamp: int
    targets: list[Target]
    ends: list[int] = []
    """The turns whose rows are deleted, unless the stage has their IDs or the bulk their hashes."""
    ahead: list[int] = []
    """If given, a later import of the table has finished. Its turns' rows stay, and no staged one does."""
    yields_to: list[int] = []
    """Earlier turns whose rows win too."""
    notes_epochs: bool = False
    """Whether copies note their first epochs. Release 0.7.0 would take those for an attribute."""
    columns: list[str] = []
    """If given, nothing is staged, and the rows go that have one of the bulk's IDs in these columns."""


class MadeFrom(msgspec.Struct, frozen=True):
    """Of which of these files the piece has a live row with an ID PREFIX/FILE/ROW."""

    piece: Piece
    prefix: str
    names: list[str]
    """The empty name stands for any."""


class Trace(msgspec.Struct, frozen=True):
    """Look through one tablet for what a purge of the IDs in the bulk must erase."""

    through: int
    """The last epoch that the purge covers."""
    segments: list[FileRef]
    span: Span = Span()
    columns: list[str] = []
    """If given, it erases the versions that have one of the IDs in these columns."""


class Traces(msgspec.Struct, frozen=True):
    changes: dict[int, int]
    """`segment.lifetimes` of the versions to erase."""
    checksum: int
    """The total of the checksums of those that are live."""
    ids: list[int]
    """The places in the bulk of the IDs that have any."""
    files: list[str]
    """The segments that have any."""
    by_partition: Tally | None = None
    """Release 0.4.0 does not say, and is only asked about single partitions."""

    @property
    def live(self) -> Tally:
        return self.by_partition or Tally((sum(self.changes.values()),), (self.checksum,))


class Erase(msgspec.Struct, frozen=True):
    """Write a segment again, without them."""

    through: int
    segment: FileRef
    name: str
    stamp: int
    targets: list[Target]
    columns: list[str] = []
    """If given, the versions that have one of the IDs in these columns become tombstones instead."""


class Built(msgspec.Struct, frozen=True, kw_only=True):
    """A segment that is durable on two machines. One with no versions is not written."""

    versions: int
    size: int = 0
    digest: str = ""
    holders: tuple[str, ...] = ()
    tombstones: int = 0
    """Among the versions, if they take no room."""
    gained: int = 0
    died: int = 0
    checksum: int = 0
    replaced: dict[int, int] = {}
    differing: int = 0
    born_bytes: int = 0
    died_bytes: int = 0
    tombstone_bytes: int = 0
    by_partition: Tally | None = None
    """Release 0.4.0 does not say, and only seals single partitions."""
    outdated: bytes = b""
    """The fingerprints of the rows that `died`, or of the first of them."""

    @property
    def all_outdated(self) -> bytes | None:
        return self.outdated if len(self.outdated) == 4 * self.died else None

    @property
    def change(self) -> Tally:
        return self.by_partition or Tally((self.gained,), (self.checksum,))


class Patched(Built, frozen=True, kw_only=True):
    """Its counts are of the live rows that lose, on either side."""

    replacing: int = 0
    """The staged rows that take the place of a live one."""
    gave_way: int = 0
    ended: int = 0
    kept: int = 0
    """The rows of the turns `ends` that the stage writes again."""
    hidden: list[bytes] | None = None
    """Fingerprints of the older IDs in each staged segment, and last in the patch. None if too many."""


PUT = Rpc("put", Put, type(None))
SPREAD = Rpc("spread", Spread, list[str])
TAKE_IN: Rpc[TakeIn, Taken | None] = Rpc("take-in", TakeIn, Taken | None)  # type: ignore[arg-type]
READ = Rpc("read", Read, list[list[int]])
SLICES = Rpc("slices", Slices, list[int])
GATHER = Rpc("gather-lot", Gather, type(None))
READ_LOT = Rpc("read-lot", tuple[str, Span, bool], list[int])
"""`writes.label` of a span of the lot with this name. The reply has the sizes of the tables in its bulk."""
DROP_LOT = Rpc("drop-lot", str, type(None))
LOOK_UP = Rpc("look-up", LookUp, type(None))
READ_PART = Rpc("read-part", ReadPart, type(None))
COPY = Rpc("copy", Copy, type(None))
IDENTIFY = Rpc("identify", str, tuple[int, str])
"""The size and digest of the file with this name."""
REMOVE = Rpc("remove", Remove, type(None))
INVENTORY = Rpc("inventory", str, Inventory)
LIFETIMES = Rpc("lifetimes", list[FileRef], dict[int, int])
"""`segment.lifetimes`, for the table of IDs in the bulk."""
MADE_FROM = Rpc("made-from", MadeFrom, list[str])
TRACE = Rpc("trace-files", Trace, Traces)
ERASE = Rpc("erase-file", Erase, Built)
SEAL = Rpc("seal-span", Seal, Built)
PATCH = Rpc("patch", Patch, Patched)
COMPACT = Rpc("compact-span", Compact, Built)
THIN = Rpc("thin", Thin, Built)
ROWS = Rpc("rows", Rows, type(None))
