"""The files whose rows a collection has, as far as its imports tell."""

from collections import defaultdict
from collections.abc import Mapping
from dataclasses import dataclass, field

from medoid.api.collections import ImportsSeen
from medoid.catalog.data import COLLECTIONS, IMPORTS, Collection
from medoid.catalog.etcd import Etcd
from medoid.catalog.transfers import ABANDONED, KNOWN_FILES, RUN_AFTER, Marks
from medoid.coordinator.data.imports.reruns import has_parts
from medoid.coordinator.data.imports.service import give_way, import_number, still_writing, why_gone
from medoid.coordinator.data.quota import Quota
from medoid.readers.known import half_written

_A_RECORD = 4096 * 16  # bytes
_MIXED = "0" * 16  # a version that no file has


@dataclass
class _Noted:
    marks: dict[str, str] = field(default_factory=dict)
    is_finished: bool = True
    run_after: int = 0
    """The number of the last import that had begun when this one was last run, unless it has a plan."""


class KnownFiles:
    def __init__(self, store: Etcd, quota: Quota) -> None:
        self._etcd = store
        self._quota = quota

    async def of(self, collection: Collection) -> dict[str, str]:
        """Each in the version that was imported last, unless another may have been partly written since."""
        known: dict[str, str] = {}
        for noted in (await self._by_import(collection)).values():
            for place, version in noted.marks.items():
                if noted.is_finished:
                    known[place] = version
                elif place in known:
                    again = half_written(version)
                    known[place] = again if known[place] in (version, again) else _MIXED
        return known

    async def unfinished(self, collection: Collection) -> dict[str, dict[str, str]]:
        """By its ID, those of each unfinished import that has a plan, in the order of its input."""
        running = [
            each.key for each in await IMPORTS.scan(self._etcd, collection.uid + "/") if each.record.plan
        ]
        found = await self._by_import(collection) if running else {}
        return {key.partition("/")[2]: found[key].marks for key in running if key in found}

    async def note(
        self,
        collection: Collection,
        import_id: str,
        marks: Mapping[str, str],
        seen: ImportsSeen | None = None,
    ) -> None:
        """Call it before the import writes. It also drops the records that later ones have outdated.

        With `seen`, the files are to be written only because they were not known then.
        """
        running, later = await still_writing(self._etcd, collection, import_id), set[str]()
        found = await self._by_import(collection)
        for key, noted in reversed(found.items()):
            is_news = seen and noted.is_finished and not seen.had_ended(key.partition("/")[2])
            if is_news and noted.marks.items() & marks.items() and not await has_parts(self._etcd, running):
                await give_way(self._etcd, collection, import_id)
            if noted.marks.keys() <= later:
                await self._etcd.txn([IMPORTS.absent(key)], [KNOWN_FILES.delete_under(key + "/")])
            later.update(noted.marks if noted.is_finished else ())
        packed = bytes.fromhex("".join(place + version for place, version in marks.items()))
        await self._quota.reserve(collection.owner, catalog=2 * len(packed))
        pieces = {
            f"{start:08}": packed[start : start + _A_RECORD] for start in range(0, len(packed), _A_RECORD)
        }
        if collection.imports > running.record.number and not running.record.plan:
            pieces[f"{RUN_AFTER}{collection.imports}"] = b""
        for name, piece in pieces.items():
            put = KNOWN_FILES.put(f"{running.key}/{name}", Marks(piece))
            if not (await self._etcd.txn([IMPORTS.exists(running.key)], [put])).succeeded:
                raise await why_gone(self._etcd, collection, import_id)

    async def require_turn(self, collection: Collection, import_id: str, seen: ImportsSeen) -> None:
        """Of two imports of files, the one that began later wins. Call it once this one's files are noted."""
        if await self._is_out_of_turn(collection, import_id, seen):
            await give_way(self._etcd, collection, import_id)

    async def _is_out_of_turn(self, collection: Collection, import_id: str, seen: ImportsSeen) -> bool:
        running = await still_writing(self._etcd, collection, import_id)
        number = running.record.number
        if not running.record.plan or await has_parts(self._etcd, running):
            return False
        if import_id in seen.unfinished and seen.begun > number:  # with nothing to resume, it is a new one
            return True
        now = await COLLECTIONS.get(self._etcd, collection.name)
        if now and now.record.imports <= number <= seen.begun + 1:  # no other has begun meanwhile
            return False
        found = await self._by_import(collection)
        own = found.pop(running.key, _Noted()).marks.items()
        for key, noted in found.items():
            other = import_number(collection, key.partition("/")[2])
            first, last = (own, noted.marks.items()) if number < other else (noted.marks.items(), own)
            # The last may have listed the files earlier, and would undo what the others correct in them.
            if other > seen.begun and first & last and first - last:
                return True
        return False

    async def _by_import(self, collection: Collection) -> dict[str, _Noted]:
        """In the order in which they take effect."""
        revision, under = (await self._etcd.txn((), ())).revision, collection.uid + "/"
        unfinished = {each.key for each in await IMPORTS.scan(self._etcd, under, revision)}
        found = defaultdict[str, _Noted](_Noted)
        for each in await KNOWN_FILES.scan(self._etcd, under, revision):
            key, _, name = each.key.rpartition("/")
            noted, words = found[key], each.record.packed.hex(" ", 8).split()
            noted.marks.update(zip(words[::2], words[1::2], strict=True))
            noted.is_finished &= name != ABANDONED and key not in unfinished
            if name.startswith(RUN_AFTER):
                noted.run_after = max(noted.run_after, int(name.removeprefix(RUN_AFTER)))

        def turn(key: str) -> tuple[int, bool, int]:
            number, after = import_number(collection, key.removeprefix(under)), found[key].run_after
            return max(number, after), bool(after), number

        return {key: found[key] for key in sorted(found, key=turn)}
