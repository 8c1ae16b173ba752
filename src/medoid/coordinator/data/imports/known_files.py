"""The files that a collection's finished imports have loaded."""

from collections import defaultdict
from collections.abc import Mapping
from dataclasses import dataclass, field

from medoid.catalog.data import IMPORTS, Collection
from medoid.catalog.etcd import Etcd
from medoid.catalog.transfers import ABANDONED, KNOWN_FILES, RUN_AFTER, Marks
from medoid.coordinator.data.imports.stages import import_number, no_such_import, still_open
from medoid.coordinator.data.quota import Quota
from medoid.readers.known import SPOILED

_A_RECORD = 4096 * 16  # bytes


@dataclass
class _Noted:
    marks: dict[str, str] = field(default_factory=dict)
    is_finished: bool = True
    """Only an earlier release's import has written rows without being finished."""
    run_after: int = 0
    """The number of the last import that had begun when release 0.5.0 last ran this one."""


class KnownFiles:
    def __init__(self, store: Etcd, quota: Quota) -> None:
        self._etcd = store
        self._quota = quota

    async def of(self, collection: Collection) -> dict[str, str]:
        """Each in the version that was imported last."""
        known: dict[str, str] = {}
        for noted in (await self._by_import(collection)).values():
            known |= noted.marks if noted.is_finished else dict.fromkeys(noted.marks, SPOILED)
        return known

    async def note(self, collection: Collection, import_id: str, marks: Mapping[str, str]) -> None:
        """They count once the import is finished. It also drops the records that later ones have outdated."""
        running, later = (await still_open(self._etcd, collection, import_id)).running, set[str]()
        for key, noted in reversed((await self._by_import(collection)).items()):
            if noted.marks.keys() <= later:
                await self._etcd.txn([IMPORTS.absent(key)], [KNOWN_FILES.delete_under(key + "/")])
            later.update(noted.marks if noted.is_finished else ())
        packed = bytes.fromhex("".join(place + version for place, version in marks.items()))
        await self._quota.reserve(collection.owner, catalog=2 * len(packed))
        for start in range(0, len(packed), _A_RECORD):
            put = KNOWN_FILES.put(f"{running.key}/{start:08}", Marks(packed[start : start + _A_RECORD]))
            if not (await self._etcd.txn([IMPORTS.exists(running.key)], [put])).succeeded:
                raise no_such_import(collection, import_id)

    async def _by_import(self, collection: Collection) -> dict[str, _Noted]:
        """Of those that have written rows, in the order of their turns."""
        revision, under = (await self._etcd.txn((), ())).revision, collection.uid + "/"
        unfinished = {each.key: each.record for each in await IMPORTS.scan(self._etcd, under, revision)}
        found = defaultdict[str, _Noted](_Noted)
        for each in await KNOWN_FILES.scan(self._etcd, under, revision):
            key, _, name = each.key.rpartition("/")
            if key in unfinished and unfinished[key].is_staged:
                continue
            noted, words = found[key], each.record.packed.hex(" ", 8).split()
            noted.marks.update(zip(words[::2], words[1::2], strict=True))
            noted.is_finished &= name != ABANDONED and key not in unfinished
            if name.startswith(RUN_AFTER):
                noted.run_after = max(noted.run_after, int(name.removeprefix(RUN_AFTER)))

        def turn(key: str) -> tuple[int, bool, int]:
            number, after = import_number(collection, key.removeprefix(under)), found[key].run_after
            return max(number, after), bool(after), number

        return {key: found[key] for key in sorted(found, key=turn)}
