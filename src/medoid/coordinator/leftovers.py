"""What a lost catalog has left on the nodes beside rows: its backups' holds and mends, and its purges.

A restore has no records of them, and finds them by the kinds of their files.
"""

from collections.abc import AsyncIterator
from typing import NamedTuple

import pyarrow as pa

from medoid.catalog import records
from medoid.catalog.data import File
from medoid.catalog.holds import HOLD_KIND, Label, decode_hold, label_of
from medoid.catalog.mends import Mend, mend_kind
from medoid.catalog.purges import IDS_KIND, RECORD_KEY, Purge
from medoid.coordinator.data.plane import Data
from medoid.coordinator.data.whereabouts import Whereabouts, identify
from medoid.rows.ipc import decode_table


class FoundHold(NamedTuple):
    label: Label
    file: File
    files: dict[str, frozenset[str]]
    """By uid."""


class FoundPurge(NamedTuple):
    record: Purge
    """As it was asked for."""
    file: File
    ids: pa.Table


class Leftovers:
    def __init__(self, data: Data, places: Whereabouts) -> None:
        self._data = data
        self._places = places
        self._by_kind: dict[str, list[str]] = {}
        for name in sorted(places):
            self._by_kind.setdefault(name.partition("-")[2].partition("-")[0], []).append(name)

    async def holds(self, catalog: str) -> dict[str, FoundHold]:
        """By backup."""
        found = [
            FoundHold(label_of(content), file, decode_hold(content))
            async for file, content in self._read(HOLD_KIND)
        ]
        return {each.label.backup: each for each in found if each.label.catalog == catalog}

    async def mends(self, backup: str, uid: str) -> list[tuple[Mend, File | None]]:
        """The latest first, and last of all none. One may never have been committed, and lack its files."""
        found = [
            (records.decode(each, Mend), file) async for file, each in self._read(mend_kind(backup, uid))
        ]
        return [*sorted(found, key=lambda each: -each[0].number), (Mend(backup=backup, uid=uid), None)]

    async def purges(self) -> dict[str, FoundPurge]:
        """The unfinished ones, by key: a purge is done only when no node has its IDs."""
        found = {}
        async for file, content in self._read(IDS_KIND):
            ids = decode_table(content)
            purge = records.decode(ids.schema.metadata[RECORD_KEY], Purge)
            found[f"{purge.uid}/{purge.info.purge}"] = FoundPurge(purge, file, ids)
        return found

    async def _read(self, kind: str) -> AsyncIterator[tuple[File, bytes]]:
        for name in self._by_kind.get(kind, ()):
            file = await identify(self._data.context, name, self._places[name])
            yield file, bytes(await self._data.replicas.read(file))
