"""Which backups the nodes keep files for, and when they stop.

A hold is a blob that lists a backup's files. One record lists the holds, oldest first. Making a backup
releases nothing: only word that a whole one is safely stored counts against those before it, and only once.
Automatic backups count only against each other, and so do an operator's. One from an outage counts against
none that is safer.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from medoid.api.operations import MOST_BACKUPS, HeldBackup
from medoid.catalog.data import BLOBS, Collection, Relative
from medoid.catalog.etcd import MAX_OPS, Compare, Etcd, Op
from medoid.catalog.links import each_link
from medoid.catalog.purges import Moment
from medoid.catalog.tables import InBackup, Table
from medoid.errors import NotFound, Unavailable
from medoid.rows.schema import IdType

HOLDS = "holds/"
"""Blobs under this prefix are JSON lists of the files that a backup of the catalog needs."""
UNSAVED = "unsaved/"
"""Blobs under this prefix are the backups themselves, for their requests' repeats, until they are saved."""
UNKNOWN = ""
"""In place of a uid, for files of which it is not known whose they are."""
KEEP_AUTOMATIC = 2
"""Each more keeps deleted rows on the disks for another hour."""
_KEEP_AUTOMATIC_RESTORED = 24  # a day in which to notice that the wrong one was restored
_OF = "@"  # in a hold, this and a collection's uid come before that collection's files
LEDGER = Table("backups", list[HeldBackup], InBackup.REBUILT)

Ledger = list[HeldBackup]


class Since(msgspec.Struct, frozen=True):
    """What a backup has from after a purge's delete."""

    through: int
    """The epoch before it."""
    results: list[str]
    """The files of the kept jobs on later snapshots."""


class Identity(msgspec.Struct, frozen=True, array_like=True, omit_defaults=True):
    """What a purge must know of a collection that only a backup has."""

    name: str
    owner: str
    id_type: IdType
    placement_key: int
    relatives: dict[str, Relative] = {}

    @staticmethod
    def of(collection: Collection) -> "Identity":
        return Identity(
            collection.name,
            collection.owner,
            collection.schema.id_type,
            collection.placement_key,
            collection.relatives,
        )

    def columns_naming(self, name: str, owner: str) -> list[str]:
        """Those with IDs of any of the team's collections of that name."""
        return [
            column for column, each in each_link(self.relatives) if (each.name, each.owner) == (name, owner)
        ]


class Pieces(msgspec.Struct, frozen=True):
    """The outside rows of a kept job."""

    files: list[str]
    sources: list[Relative]
    """The collections that they are from."""


class Label(msgspec.Struct, frozen=True):
    """What must be known of a backup that is not at hand. Up to release 0.2.0 a hold had none."""

    epochs: dict[str, int] = {}
    """Each collection's last, by uid."""
    purges: dict[str, Since] = {}
    withdrawn: dict[str, dict[str, int]] = {}
    """By uid, as in each annotation's head."""
    """By key, the unfinished ones whose deletes it has."""
    disks: list[str] = []
    """Those whose files are among the UNKNOWN ones. Any other must be looked at before it loses a file."""
    others: dict[str, int] = {}
    """Backups, or parts, that only the UNKNOWN files keep, with the clock before which purges mended each."""
    collections: dict[str, Identity] = {}
    """By uid. Release 0.3.0 did not say."""
    begun: Moment | None = None
    """Nor this. Unlike a revision, it can be compared across restores."""
    importing: list[str] = []
    """The collections, by uid, in which it has an unfinished import of files."""
    requests: dict[str, str] = {}
    """By the file of each request that names groups, that of its result. Release 0.5.0 did not say."""
    pieces: list[Pieces] = []

    def namesakes(self, name: str, owner: str, uid: str) -> dict[str, Identity]:
        """The team's other collections of that name."""
        found = self.collections.items()
        return {
            other: each for other, each in found if (each.name, each.owner) == (name, owner) and other != uid
        }

    @property
    def is_given(self) -> bool:
        return bool(self.epochs or self.disks)


class Hold(NamedTuple):
    label: Label
    files: dict[str, frozenset[str]]
    """By uid."""


def encode_hold(label: Label, files: Mapping[str, Iterable[str]]) -> bytes:
    """From the names of each collection's files, by uid. To release 0.2.0 the label is one with no files."""
    parts = {msgspec.json.encode(label).decode(): (), **files}
    return msgspec.json.encode([name for uid, names in parts.items() for name in (_OF + uid, *names)])


def decode_hold(hold: bytes | memoryview) -> Hold:
    files, uid = dict[str, set[str]](), UNKNOWN
    for name in msgspec.json.decode(hold, type=list[str]):
        if name.startswith(_OF):
            files[uid := name.removeprefix(_OF)] = set()
        else:
            files.setdefault(uid, set()).add(name)
    if UNKNOWN in files:  # after a restore, the other backups may need this one's files too
        files[UNKNOWN] = set().union(*files.values())
    label = msgspec.json.decode(next((uid for uid in files if uid.startswith("{")), "{}"), type=Label)
    if_empty = {UNKNOWN, *label.importing}  # an import needs a mend, for its bars
    return Hold(label, {uid: frozenset(names) for uid, names in files.items() if names or uid in if_empty})


def part_of(backup: str, uid: str) -> str:
    """Stands for one collection of a backup."""
    return f"{backup}/{uid}"


def latest(*others: Mapping[str, int]) -> dict[str, int]:
    """Several labels' `others`, or rolls' marks, as one."""
    return {key: max(each.get(key, 0) for each in others) for some in others for key in some}


def backup_id(revision: int, suffix: str) -> str:
    """`revision` was seen before the catalog was read for the backup."""
    return f"{revision:016}-{suffix}"


def begun_at(backup: str) -> int:
    return int(backup.partition("-")[0])


class Holds:
    def __init__(self, store: Etcd) -> None:
        self._etcd = store

    async def held(self) -> Ledger:
        return await self._change(lambda ledger: ledger)

    async def add(self, new: HeldBackup, when: Sequence[Compare] = (), also: Sequence[Op] = ()) -> None:
        """Call it before the blob is written or, if it may be released meanwhile, with the blob in `also`."""
        if new.automatic and new.restored:
            new = replace(new, left=_KEEP_AUTOMATIC_RESTORED)

        await self._change(
            lambda ledger: [*ledger, new] if _place(ledger, new.id) is None else ledger, when, also
        )

    async def choose(
        self, backup: str, mark: str, whole: bool, when: Sequence[Compare], also: Sequence[Op]
    ) -> None:
        """Make an attempt a backup, and release the same request's others, which have `mark` in their IDs."""

        def keep_one(ledger: Ledger) -> Ledger:
            if not any(each.id == backup and each.left > 0 for each in ledger):
                raise Unavailable("the backup was released while it was made")
            chosen = [replace(e, whole=whole, attempt=msgspec.UNSET) if e.id == backup else e for e in ledger]
            return _bounded(
                [_released(each) if each.attempt and mark in each.id else each for each in chosen]
            )

        await self._change(keep_one, when, also)

    async def withdraw(self, backup: str) -> None:
        """Release an attempt that has failed, unless it was chosen after all."""
        await self._change(
            lambda ledger: [_released(e) if e.id == backup and e.attempt else e for e in ledger]
        )

    async def mark_saved(self, backup: str) -> Ledger:
        def count(ledger: Ledger) -> Ledger:
            if (at := _place(ledger, backup)) is None:
                raise NotFound(f"no files are kept for the backup {backup[:200]!r}: make a new one")
            earlier, (this, *later) = ledger[:at], ledger[at:]
            if this.whole and not this.saved:
                earlier = [replace(each, left=each.left - _counts_against(this, each)) for each in earlier]
            return _bounded([*earlier, replace(this, saved=True), *later])

        return await self._change(count, also=[BLOBS.delete(UNSAVED + backup)])

    async def release(self, through: str | None, only_automatic: bool = False) -> None:
        """This backup and those before it, or else all."""

        def end(ledger: Ledger) -> Ledger:
            if (at := len(ledger) if through is None else _place(ledger, through)) is None:
                return ledger
            meant = [each for each in ledger[: at + 1] if each.automatic or not only_automatic]
            return [_released(each) if each in meant else each for each in ledger]

        await self._change(end)

    async def release_failed_automatic(self) -> None:
        """Or each attempt would keep more files. Of those that are stored but lack files, the last stays."""

        def end(ledger: Ledger) -> Ledger:
            own = [each for each in ledger if each.automatic and not each.restored]
            last = [each for each in own if each.saved][-1:]
            failed = [each for each in own if not (each.saved and each.whole) and each not in last]
            return [_released(each) if each in failed else each for each in ledger]

        await self._change(end)

    async def _change(
        self, change: Callable[[Ledger], Ledger], when: Sequence[Compare] = (), also: Sequence[Op] = ()
    ) -> Ledger:
        """Returns the backups that are held afterwards."""
        while True:
            asked = [LEDGER.read(""), BLOBS.read_under(HOLDS)]
            holds, _, reads = await self._etcd.txn(when, asked)
            if not holds:
                raise Unavailable("the backup was held up for too long")
            stored = LEDGER.one(reads[0])
            before = stored.record if stored else []
            blobs = sorted(map(BLOBS.decode, reads[1]), key=lambda blob: blob.created)
            written = [blob.key.removeprefix(HOLDS) for blob in blobs]
            after = change([*_adopted(written, before), *before])
            ended = [each for each in after if each.left <= 0][: MAX_OPS // 2 - 2]
            after = [each for each in after if each not in ended]
            gone = [BLOBS.delete(prefix + each.id) for each in ended for prefix in (HOLDS, UNSAVED)]
            if after != before or ended or also:
                unchanged = LEDGER.unchanged(stored) if stored else LEDGER.absent("")
                writes = [LEDGER.put("", after), *gone, *also]
                if not (await self._etcd.txn([unchanged, *when], writes)).succeeded:
                    continue
            if any(each.left <= 0 for each in after):  # more than one transaction could end
                return await self.held()
            return [each for each in after if each.id in written]


def _counts_against(new: HeldBackup, earlier: HeldBackup) -> bool:
    """A weak one cannot stand in for one that survives the loss of more disks."""
    is_safer = earlier.saved and earlier.whole and not earlier.weak
    return new.automatic == earlier.automatic and not (new.weak and is_safer)


def _bounded(ledger: Ledger) -> Ledger:
    """Each kind is counted by itself, so that backups which nobody has never push out a saved one."""
    kinds = defaultdict[tuple[object, ...], Ledger](list)
    for each in ledger:
        if each.left > 0 and not (each.saved and each.whole):
            kinds[each.automatic, each.saved, each.attempt].append(each)
    surplus = [each for alike in kinds.values() for each in alike[:-MOST_BACKUPS]]
    return [_released(each) if each in surplus else each for each in ledger]


def _adopted(written: list[str], ledger: Ledger) -> Ledger:
    """Holds with no entry, as release 0.1.0 left them. It kept as many as were asked for."""
    unknown = [backup for backup in written if _place(ledger, backup) is None]
    return [HeldBackup(id=backup, left=max(2, len(unknown)), saved=True, whole=True) for backup in unknown]


def _place(ledger: Ledger, backup: str) -> int | None:
    return next((at for at, each in enumerate(ledger) if each.id == backup), None)


def _released(backup: HeldBackup) -> HeldBackup:
    return replace(backup, left=0)
