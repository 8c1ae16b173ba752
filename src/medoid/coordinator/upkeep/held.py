"""The files that the nodes keep for backups."""

import contextlib
from collections.abc import Collection, Iterator
from typing import NamedTuple

from medoid.catalog import records
from medoid.catalog.data import BLOBS, File
from medoid.catalog.etcd import Etcd
from medoid.catalog.holds import HOLDS, UNKNOWN, Hold, Label, begun_at, decode_hold
from medoid.catalog.layout import decode_layout
from medoid.catalog.mends import MENDS, Mend, mend_name
from medoid.catalog.purges import UNHELD, Purge
from medoid.catalog.segment_names import is_segment
from medoid.catalog.tables import Stored
from medoid.coordinator.data.replicas.files import Replicas
from medoid.errors import Unavailable
from medoid.rows.schema import ID


class HoldOutOfReach(Unavailable):
    backup = ""
    blob: Stored[File]
    """Its hold, or one of its mends."""


@contextlib.contextmanager
def _naming(backup: str, blob: Stored[File]) -> Iterator[None]:
    try:
        yield
    except Unavailable as cause:
        error = HoldOutOfReach(f"the list of the files of backup {backup} cannot be read: {cause}")
        error.backup, error.blob = backup, blob
        raise error from cause


class Held(NamedTuple):
    """The files of one collection that the nodes keep for one backup."""

    backup: str
    uid: str
    files: frozenset[str]
    since: int
    """The backup is of the catalog at this revision, or at a later one."""
    mend: Mend
    mend_blob: Stored[File] | None
    label: Label
    unread: str = ""
    """Its layout, if that was out of reach when the backup was made, and `files` still lacks the segments."""
    is_unlisted: bool = False
    """It stands for a backup whose hold or mend is out of reach, and which may need any file."""

    @property
    def is_guess(self) -> bool:
        """A restore keeps these files in case some backup needs them."""
        return self.uid == UNKNOWN and self.label.is_given


class HeldFiles:
    def __init__(self, store: Etcd, replicas: Replicas) -> None:
        self._etcd = store
        self._replicas = replicas
        self._holds: dict[str, Hold] = {}
        self._mends: dict[str, Mend] = {}
        self._segments: dict[str, frozenset[str]] = {}
        """By their layout's name, those that a hold does not name."""

    async def complete(self, layout: File) -> None:
        """From now on, the backups that left this layout `unread` have its segments among their files."""
        listed = decode_layout(bytes(await self._replicas.read(layout))).stored()
        self._segments[layout.name] = frozenset(segment.file.name for segment, _ in listed)

    async def read_in_reach(self) -> list[Held]:
        """For purges, which erase the rest meanwhile."""
        unlisted: list[Held] = []
        while True:
            try:
                return await self.read({each.backup for each in unlisted}) + unlisted
            except HoldOutOfReach as error:
                none = Mend(backup=error.backup, uid=UNKNOWN)
                unlisted.append(
                    Held(error.backup, UNKNOWN, frozenset(), 0, none, None, Label(), is_unlisted=True)
                )

    async def read(self, but: Collection[str] = ()) -> list[Held]:
        # Before the holds: what has none then is of a released backup.
        unheld = {stored.key for stored in await UNHELD.scan(self._etcd)}
        blobs = {stored.key: stored for stored in await BLOBS.scan(self._etcd, MENDS)}
        holds, mends, held, released, unneeded = {}, {}, [], set(unheld), set(self._segments)
        for stored in await BLOBS.scan(self._etcd, HOLDS):
            file, backup = stored.record, stored.key.removeprefix(HOLDS)
            if backup in but:
                continue
            with _naming(backup, stored):
                hold = self._holds.get(file.name) or decode_hold(await self._replicas.read(file))
            holds[file.name] = hold
            for uid, files in hold.files.items():
                mend, since = Mend(backup=backup, uid=uid), min(stored.created, begun_at(backup))
                if blob := blobs.pop(mend_name(backup, uid), None):
                    name = blob.record.name
                    with _naming(backup, blob):
                        mend = self._mends.get(name) or await read_mend(self._replicas, blob.record)
                    mends[name] = mend
                released.discard(key := f"{backup}/{uid}")
                if key not in unheld:
                    is_bare = uid != UNKNOWN and not any(map(is_segment, files))
                    files = mend.held(files) if blob else files
                    unread = next((each for each in files if "-layout-" in each), "") if is_bare else ""
                    unneeded.discard(unread)
                    if unread in self._segments:
                        files, unread = files | self._segments[unread], ""
                    held.append(Held(backup, uid, files, since, mend, blob, hold.label, unread))
        if but:  # what is left over may be theirs
            return held
        self._segments = {name: its for name, its in self._segments.items() if name not in unneeded}
        self._holds, self._mends = holds, mends
        await self._etcd.in_batches([*map(UNHELD.delete, released), *map(BLOBS.delete, blobs)])
        return held


async def read_mend(replicas: Replicas, file: File) -> Mend:
    return records.decode(bytes(await replicas.read(file)), Mend)


def uncleared(purge: Purge, holds: list[Held]) -> list[Held]:
    """The parts of the backups that are not known to be without the rows.

    An annotation's values may also be in kept results, which are among its parent's files.
    """

    def is_parents(held: Held) -> bool:
        own = held.label.collections.get(purge.uid)
        parent = own and own.relatives.get(ID)
        return bool(parent and parent.uid == held.uid)

    return [
        each
        for each in holds
        if (each.uid == purge.uid or is_parents(each))
        and each.backup not in purge.cleared
        and not purge.spares(each.backup)
        and (not purge.erased or each.since <= purge.erased)
    ]
