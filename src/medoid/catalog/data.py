"""The records of collections and their files. Each table's comment gives its key."""

import re
from itertools import starmap
from typing import Any, ClassVar, Literal, Self

import msgspec
from msgspec import UNSET, UnsetType
from xxhash import xxh3_64_hexdigest

from medoid.api.collections import ImportPlan
from medoid.api.tables import TableInfo, TableVersion
from medoid.catalog.etcd import Op
from medoid.catalog.segment_names import OLD_SEGMENTS
from medoid.catalog.tables import TABLES, InBackup, Stored, Table
from medoid.errors import Conflict
from medoid.rows.annotating import NEAREST, REPRESENTATIVE
from medoid.rows.schema import ID, Origin, Schema

_DIGEST = re.compile("[0-9a-f]{32}")


class File(msgspec.Struct, frozen=True, array_like=True, omit_defaults=True, gc=False):
    """An immutable file. Its name is never used for another."""

    name: str
    size: int
    digest: str
    holders: tuple[str, ...]
    struck: tuple[str, ...] = ()
    """Earlier holders that were silent when others took their place, and so may still have it."""
    shift: int = 0
    """If an import staged it, what its commit added to the epochs in it."""


class _Splittable(msgspec.Struct, frozen=True, kw_only=True):
    splits: int = 0
    """How often its collection's partitions had doubled when it was made."""

    @property
    def least_format(self) -> int:
        return 2 if self.splits else 1


class Relative(msgspec.Struct, frozen=True, array_like=True, omit_defaults=True):
    """A collection whose IDs an annotation holds."""

    name: str
    uid: str
    owner: str
    since: int = 0
    until: int = 0
    """Unless 0, the annotation's first epoch whose versions hold other IDs."""
    others: tuple["Relative", ...] = ()
    """The column's further ones."""

    @staticmethod
    def of(collection: "Collection") -> "Relative":
        return Relative(collection.name, collection.uid, collection.owner)

    @property
    def listed(self) -> list["Relative"]:
        return [msgspec.structs.replace(self, others=()), *self.others]

    @property
    def whole(self) -> "Relative":
        """The collection alone, for every epoch."""
        return Relative(self.name, self.uid, self.owner)


class Recipe(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    """What an update must know of the job that gave an annotation's verdicts."""

    kind: str
    options: dict[str, Any]
    where: str | None
    seed: int
    allow_unjudged: bool
    with_: list[str]
    epochs: dict[str, int]
    """Those of the annotations whose columns it read, by uid."""
    borrowed: list[str] = []
    """Those columns."""
    against: str | None = None
    against_note: str | None = None
    against_digest: str = ""
    sets: list[Relative] | None = None
    """The collections whose IDs a match finds. Release 0.7.0 did not say."""
    origins: dict[str, Origin] = {}
    """Those of the columns of `where`, which decide what it means."""

    @property
    def set_digest(self) -> str:
        """Without the epoch that a collection's has."""
        return self.against_digest.partition("@")[0]


class Lent(msgspec.Struct, frozen=True, array_like=True):
    """The epoch at which a job read another annotation's columns."""

    uid: str
    epoch: int
    is_kept: bool = False
    """Merges keep its entries, as they do a snapshot's, and no purge has taken one."""


class Judged(msgspec.Struct, frozen=True, omit_defaults=True):
    """The snapshot of its parent on which a job gave an annotation's verdicts."""

    snapshot: str
    epoch: int
    are_picks: bool
    recipe: Recipe | None = None
    since: int = 0
    """The annotation's own first epoch with these verdicts."""
    earlier: tuple["Judged", ...] = ()
    """Those before updates, oldest first, as far as the annotation's snapshots still have them."""
    lent: tuple[Lent, ...] | None = None
    """Release 0.7.0 kept none, and nor did its merges keep `epoch`."""
    is_thinned: bool = False
    """A purge has taken entries for naming its rows."""

    @property
    def epochs_read(self) -> tuple[Lent, ...]:
        if self.lent is None:
            return tuple(starmap(Lent, self.recipe.epochs.items())) if self.recipe else ()
        return self.lent

    @property
    def bare(self) -> "Judged":
        return msgspec.structs.replace(self, recipe=None, earlier=())

    def voided(self, since: int | None = None) -> "Judged":
        """No verdict stands. With `since`, they still do in the annotation's epochs before that one."""
        void = msgspec.structs.replace(self, epoch=0)
        if since is None:
            return void
        return msgspec.structs.replace(void, since=since, earlier=(*self.earlier, self.bare))

    def thinned(self, since: int) -> "Judged":
        return msgspec.structs.replace(self, is_thinned=True, since=since, earlier=(*self.earlier, self.bare))

    def committed(self, before: int, epoch: int) -> "Judged":
        """After the annotation's epoch `before`. If it has changed no entry, what held still does."""
        earlier = self.earlier
        if epoch == before and earlier and (since := earlier[-1].since) < epoch:
            earlier += tuple(msgspec.structs.replace(it, since=epoch) for it in earlier if it.since == since)
        return msgspec.structs.replace(self, since=epoch, earlier=earlier)

    def at(self, epoch: int) -> "Judged":
        """Of the annotation."""
        return next((each for each in (self, *self.earlier[::-1]) if each.since <= epoch), self)

    def all_at(self, epoch: int) -> tuple["Judged", ...]:
        """Latest first. An update that changes no entry makes no epoch, so several may hold at once."""
        since = self.at(epoch).since
        return tuple(each for each in (self, *self.earlier[::-1]) if each.since == since)


class Collection(msgspec.Struct, frozen=True, kw_only=True):
    name: str
    uid: str
    owner: str
    schema: Schema
    """With every attribute that a committed batch has."""
    partitions: int
    """At first."""
    split_at: int | None = None
    placement_key: int
    created: float
    request_id: str
    imports: int = 0
    """How many were ever begun."""
    noted_id_columns: list[str] | None = None
    """An earlier release drops this when it rewrites the record."""
    noted_left_out: list[str] | None = None
    annotates: Relative | UnsetType = UNSET
    matched_against: Relative | UnsetType = UNSET
    judged: Judged | UnsetType = UNSET
    turn: int = 0
    """That of the last import, which its inserts and deletes bear. 0 if only earlier releases began any."""
    stage_of: Relative | UnsetType = UNSET
    """If this is the hidden stage of that collection's import. Then `turn` is the import's."""

    @property
    def least_format(self) -> int:
        if self.matched_against and self.matched_against != self.matched_against.whole:
            return 8
        if self.judged and (self.judged.lent or self.judged.is_thinned):
            return 8
        return 7 if self.turn else 5 if self.annotates else 1

    @property
    def recipe(self) -> Recipe | None:
        return self.judged.recipe if self.judged else None

    def judged_at(self, epoch: int) -> tuple[Judged, ...]:
        """Up to release 0.6.0 a job noted no snapshot, and is known by its columns and its request."""
        if self.judged:
            return self.judged.all_at(epoch)
        columns = self.schema.attributes.keys()
        is_saved = self.annotates and self.imports and self.turn != 1 and _DIGEST.fullmatch(self.request_id)
        if is_saved and "similarity" in columns and columns & {NEAREST, REPRESENTATIVE}:
            return (Judged(snapshot="", epoch=0, are_picks=NEAREST not in columns),)
        return ()

    @property
    def relatives(self) -> dict[str, Relative]:
        """For each column that holds another collection's IDs, that collection."""
        return {name: each for name, each in self.links.items() if name in (ID, *self.schema.attributes)}

    @property
    def links(self) -> dict[str, Relative]:
        """The same, also for the columns that it does not have yet."""
        found = {ID: self.annotates, REPRESENTATIVE: self.annotates, NEAREST: self.matched_against}
        return {name: each for name, each in found.items() if each}

    @property
    def id_columns(self) -> list[str] | None:
        """As in CollectionInfo."""
        return self.noted_id_columns if self.imports else []

    @property
    def left_out_columns(self) -> list[str] | None:
        """As in CollectionInfo."""
        return self.noted_left_out if self.imports else []

    def in_turn(self, turn: int) -> Self:
        """Once an import has taken that one."""
        noted = {"noted_id_columns": self.id_columns, "noted_left_out": self.left_out_columns}
        return msgspec.structs.replace(self, imports=turn, turn=turn, **noted)

    def partitions_of(self, record: _Splittable) -> int:
        return self.partitions << record.splits


class Weights(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Bytes: in the live rows, in all that were ever replaced or deleted, and in all tombstones."""

    live: int
    died: int = 0
    tombstones: int = 0


class Head(_Splittable, frozen=True, kw_only=True):
    """A collection's last sealed epoch."""

    epoch: int = 0
    sealed_through: int = 0
    """Every batch committed at this revision or before is in the segments, and no other."""
    schema: Schema
    rows: int = 0
    checksum: int = 0
    """The total of the live rows' checksums."""
    died: int = 0
    """How many live rows were ever replaced or deleted."""
    weights: Weights | None = None
    """Known from the first seal after the upgrade to 0.4.0."""
    layout: File | None = None
    replaced: dict[int, int] = {}
    """For each unfinished import, its sealed rows whose ID was in these segments already."""
    differing: int | UnsetType = UNSET
    """In a stage, how often a seal has met different rows of one ID."""
    range_checksums: bytes = b""
    """Those of its layout. If that is lost, they tell which partitions have been found again."""
    grown_from: dict[int, int] = {}
    """For the same case, the `checksum` of some earlier epochs since which rows have only been added."""
    shifts: dict[int, int] = {}
    """For the same case, the `shift` of its staged files, by their import's turn."""
    tables: tuple[TableVersion, ...] = ()
    withdrawn: dict[str, int] = {}
    """In an annotation, by purge and column, the last epoch before the entries of its rows were deleted."""

    @property
    def least_format(self) -> int:
        if self.withdrawn:
            return 8
        return 7 if self.shifts else 5 if self.range_checksums else super().least_format


class Batch(_Splittable, frozen=True, kw_only=True):
    """An acknowledged write. The revision that created the record orders it."""

    file: File
    bulk: bool
    origin: int
    stamp: int
    kind: Literal["rows", "delete"] | None = None
    """As its file states it. Up to release 0.4.0 none did."""

    @property
    def least_format(self) -> int:
        return 5 if self.kind else super().least_format


class Receipt(msgspec.Struct, frozen=True, kw_only=True):
    """Proof that a write took effect, which outlives its batch."""

    rows: int
    repeated: int
    """Rows that a later row of the same write replaced."""
    body: str
    """The digest of what was sent, or `BEFORE_A_LOSS`."""
    purge: str | UnsetType = UNSET
    """The ID of the purge that it began."""
    differing: int | UnsetType = UNSET
    """The IDs that it has different rows of."""
    barred: bytes | UnsetType = UNSET
    """Of a table's part, the fingerprints of the IDs that bars have kept out, unless they are too many."""


class SnapshotRecord(_Splittable, frozen=True, kw_only=True):
    name: str
    epoch: int
    schema: Schema | str
    """A wide one is stored once, in SCHEMAS, and this is its digest."""
    rows: int
    digest: str
    created: float
    used: int
    """The cluster's clock when it was last taken, from which an automatic snapshot expires."""
    request_id: str
    deleted: bool = False
    """Its name is gone, and it stays only for the results that name it."""
    taken_by: str = ""
    """The team."""
    also_taken_by: tuple[str, ...] = ()
    """The teams that have taken an automatic one again, and have not let go of it."""
    frame: str = ""
    """Stands for the input of its frame, once that is known."""
    died: int | None = None
    """As in its head, if that was noted."""
    weights: Weights | None = None
    imports: int = 0
    """Its collection's first so many had ended before it. A restore does not keep revisions."""
    tables: tuple[TableVersion, ...] = ()

    @property
    def least_format(self) -> int:
        if self.also_taken_by:
            return 6
        return 2 if isinstance(self.schema, str) else super().least_format

    def leapt(self, seconds: int) -> Self:
        return msgspec.structs.replace(self, used=self.used + seconds)


class Dropped(msgspec.Struct, frozen=True, kw_only=True):
    owner: str
    at: int
    """The cluster's clock."""
    # For the purges of what it left. Release 0.5.0 noted none of these.
    uid: str = ""
    id_type: str = ""
    relatives: dict[str, Relative] = {}
    made: int = 0
    """The revision at which it was created."""

    def leapt(self, seconds: int) -> Self:
        return msgspec.structs.replace(self, at=self.at + seconds)


class Import(msgspec.Struct, frozen=True, kw_only=True):
    number: int
    """Its turn."""
    fingerprint: str
    source: str
    started: float
    rows: int = 0
    replaced: int | None = None
    gave_way: int = 0
    deleted: int = 0
    claim: str | None = None
    """Its key in ID_CLAIMS."""
    tag: str = ""
    """Part of its ID, since after a restore its number may go to another."""
    replaces: bool = False
    """A run of it was told to take the IDs of other files."""
    lost_rows: bool = False
    """It cannot be resumed: writes are lost that it may have to give way to, or its bars are full."""
    owed: int = 0
    """The rows of a stage that has lost files. It is not finished until it has staged as many again."""
    plan: ImportPlan | UnsetType = UNSET
    is_staged: bool = False
    """Up to release 0.6.0 an import wrote straight into its collection."""
    stage: str = ""
    """The name of its stage. It has none while it only holds its turn, and examines its files."""
    draft: Collection | UnsetType = UNSET
    """Its annotation, if that did not exist when it started."""
    job: str = ""
    """The job whose verdicts it saves. Its commit then creates the `draft`, or else records `judged`."""
    judged: Judged | UnsetType = UNSET
    yields_to: tuple[int, ...] = ()
    """For an update, the earlier imports whose entries it may not have seen, and so must not replace."""
    id_columns: list[str] | None = None
    left_out_columns: list[str] | None = None
    used: int = 0
    """The cluster's clock when it was last seen at work, give or take an hour."""
    superseded: bool = False
    """A later import of the same paths has been finished, so snapshots do not wait for this one."""
    after_purges: tuple[str, ...] = ()
    """The unfinished ones that began before it. A backup notes them, since revisions start again."""

    @property
    def creates(self) -> bool:
        """Whether its commit makes the annotation."""
        return bool(self.job and not self.judged)

    @property
    def least_format(self) -> int:
        return 7 if self.is_staged else 6 if self.plan else 5 if self.lost_rows else 1

    def leapt(self, seconds: int) -> Self:
        return msgspec.structs.replace(self, used=self.used + seconds)


class ImportedTable(TableInfo, frozen=True, kw_only=True):
    earlier_turns: bytes = b""
    """A compressed bit for each of its turns that are too many to list."""
    whole: int = 0
    """The last of its turns that is known to have written every row of its version."""
    skipping: int = 0
    """The last that has left out bad rows, whose older versions stayed."""
    cleared: int = 0
    """The last that has taken what still holds of the earlier bars into one of the table's own."""

    @property
    def least_format(self) -> int:
        return 8 if self.earlier_turns else 7


class Reserved(msgspec.Struct, frozen=True):
    """What a collection will start with, if imports into its name have taken turns before it is created."""

    least_format: ClassVar[int] = 7

    uid: str
    turn: int
    team: str
    """The last to take one, against whose quota they count."""


class _FileOfFormat3(File, frozen=True):
    least_format: ClassVar[int] = 3


class _Blobs(Table[File]):
    def put(self, key: str, record: File, lease: int = 0) -> Op:
        # Release 0.2.0 opens neither kind, and would delete the files that mends name. This stops it.
        if key.startswith(("roll/", "mends/")):
            record = _FileOfFormat3(*msgspec.structs.astuple(record))
        return super().put(key, record, lease)


COLLECTIONS = Table("collections/", Collection, InBackup.SAVED_APART)  # name
# name/request that created it, which must not do so again. Release 0.1.0 stored only the uid.
DROPPED: Table[Dropped | str] = Table(
    "dropped-collections/",
    Dropped | str,  # type: ignore[arg-type]
    InBackup.SAVED,
    field="dropped",
)
# `name_bucket`; the name of a collection that was ever dropped, or "" for several. There are at most 65,536.
USED_NAMES = Table("used-names/", str, InBackup.SAVED_APART)
HEADS = Table("heads/", Head, InBackup.SAVED_APART)  # uid
SEALERS = Table("sealers/", str, InBackup.DROPPED)  # uid; leased to the coordinator that is sealing
BATCHES = Table("batches/", Batch, InBackup.DROPPED, by_uid=True)  # uid/file
RECEIPTS = Table("receipts/", Receipt, InBackup.DROPPED)  # ticket/uid/request
# uid/request; leased for the request window
UNTIMED_RECEIPTS = Table("untimed-receipts/", Receipt, InBackup.SAVED_APART, by_uid=True)
SCHEMAS = Table("schemas/", Schema, InBackup.SAVED, by_uid=True, field="schemas")  # uid/digest
SNAPSHOTS = Table("snapshots/", SnapshotRecord, InBackup.SAVED, by_uid=True, field="snapshots")  # uid/name
RETIRED = Table("retired-snapshots/", str, InBackup.SAVED, by_uid=True, field="retired")  # uid/name
RETIRED_BY_PURGE, RETIRED_BY_LOSS = "$purge", "$loss"  # in place of the name
PINS = Table("pins/", str, InBackup.REBUILT)  # uid/snapshot/job while it runs, or uid/snapshot/job/kept
# uid/snapshot; its revision tells expiry of a job that it has not seen
LAST_JOBS = Table("last-jobs/", str, InBackup.DROPPED, by_uid=True)
IMPORTS = Table("imports/", Import, InBackup.SAVED, by_uid=True, field="imports")  # uid/import
RESERVED = Table("reserved-names/", Reserved, InBackup.DROPPED)  # name
# The stage's uid/import/part. Up to release 0.6.0 the uid was the collection's, here and in the next two.
PARTS = Table("parts/", Receipt, InBackup.SAVED, by_uid=True, field="parts")
# uid/import/request; the deletes that an unfinished import has made
IMPORT_DELETES = Table("import-deletes/", Receipt, InBackup.SAVED, by_uid=True)
REPEATS = Table("repeated-parts/", Receipt, InBackup.SAVED, by_uid=True)  # only release 0.6.0 wrote it
# uid/import; the collection's name, for an import that an upgrade has ended, until a user abandons it
LEFT_IMPORTS = Table("left-imports/", str, InBackup.SAVED, by_uid=True)
# uid/import; leased for the request window
FINISHED_IMPORTS = Table("finished-imports/", Import, InBackup.DROPPED, by_uid=True)
# uid/; the last to end, whose revision stops a late "begin".
IMPORT_ENDS = Table("import-ends/", str, InBackup.DROPPED, by_uid=True)
# uid/prefix/import number; the content and rows of each file that IDs were made from. Prefixes and names are
# digests.
ID_CLAIMS = Table("id-claims/", dict[str, str], InBackup.SAVED, by_uid=True, field="claims")
IMPORTED_TABLES = Table("imported-tables/", ImportedTable, InBackup.SAVED, by_uid=True)  # uid/key
BLOBS = _Blobs("blobs/", File, InBackup.SAVED_APART)  # logical name


def forgetting(collection: Collection) -> list[Op]:
    """Deletes its record, and all that go with it. Its files are then garbage."""
    under = (table.delete_under(collection.uid + "/") for table in TABLES if table.by_uid)
    own = (
        COLLECTIONS.delete(collection.name),
        HEADS.delete(collection.uid),
        OLD_SEGMENTS.delete(collection.uid),
    )
    return [*own, *under]


def name_bucket(name: str) -> str:
    return xxh3_64_hexdigest(name.encode())[:4]


def in_the_way(pin: Stored[str], what: str) -> Conflict:
    """Why a pinned snapshot, or its collection, cannot go."""
    if pin.key.count("/") > 2:
        return Conflict(
            f"job {pin.record} is kept, and needs {what}: its team or an admin can delete the job"
        )
    running = pin.record if pin.record.startswith("transfer ") else f"job {pin.record}"
    return Conflict(f"{running} is running on {what}: wait for it, or cancel it")
