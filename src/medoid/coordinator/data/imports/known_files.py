"""The files that a collection's finished imports have loaded, and those that an import passes over."""

from collections import defaultdict
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field

from medoid.catalog.data import IMPORTS, LEFT_IMPORTS, Collection
from medoid.catalog.etcd import Etcd
from medoid.catalog.transfers import ABANDONED, KNOWN_FILES, PASSED_FILES, RUN_AFTER, Marks, PassedMarks
from medoid.coordinator.data.imports.stages import (
    cannot_resume,
    discarding,
    import_number,
    no_such_import,
    still_open,
)
from medoid.coordinator.data.quota import Quota
from medoid.errors import Conflict
from medoid.readers.known import SPOILED, Known, digest

_A_RECORD = 4096 * 16  # bytes


@dataclass
class Noted:
    turn: int = 0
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
        return known_after((await by_import(self._etcd, collection)).values())

    async def note(self, collection: Collection, import_id: str, marks: Known, passed: Known) -> None:
        """They count once the import is finished. It also drops the records that later ones have outdated."""
        open_one, later = await still_open(self._etcd, collection, import_id), set[str]()
        own = open_one.running.key
        try:
            await refuse_rerun(self._etcd, collection, marks)
        except Conflict:
            await self._etcd.txn(*discarding(*open_one))
            raise
        for key, noted in reversed((await by_import(self._etcd, collection)).items()):
            if noted.marks.keys() <= later:
                await self._etcd.txn([IMPORTS.absent(key)], [KNOWN_FILES.delete_under(key + "/")])
            later.update(noted.marks if noted.is_finished else ())
        await self._quota.reserve(collection.owner, catalog=32 * (len(marks) + len(passed)))
        puts = [KNOWN_FILES.put(f"{own}/{start:08}", Marks(some)) for start, some in _packed(marks).items()]
        puts += [PASSED_FILES.put(f"{own}/{digest(it)}", PassedMarks(it)) for it in _packed(passed).values()]
        for put in puts:
            if not (await self._etcd.txn([IMPORTS.exists(own)], [put])).succeeded:
                raise no_such_import(collection, import_id)


def _packed(marks: Known) -> dict[int, bytes]:
    packed = bytes.fromhex("".join(place + version for place, version in marks.items()))
    return {start: packed[start : start + _A_RECORD] for start in range(0, len(packed), _A_RECORD)}


def known_after(imports: Iterable[Noted]) -> dict[str, str]:
    """Each file in the version that was imported last, unless another has been partly written since."""
    known: dict[str, str] = {}
    for noted in imports:
        spoiled = () if noted.is_finished else noted.marks.items() - known.items()
        known |= noted.marks | {place: SPOILED for place, _ in spoiled}
    return known


async def refuse_rerun(store: Etcd, collection: Collection, marks: Mapping[str, str]) -> None:
    """Of an import that an upgrade has abandoned. Its user expects it to resume, behind later writes."""
    for left in await LEFT_IMPORTS.scan(store, collection.uid + "/"):
        for each in await KNOWN_FILES.scan(store, left.key + "/"):
            if each.record.marks.items() & marks.items():
                raise cannot_resume(collection.name, left.key.partition("/")[2], "an upgrade has ended it")


async def by_import(store: Etcd, collection: Collection) -> dict[str, Noted]:
    """Of those that have written rows, in the order of their turns."""
    revision, under = (await store.txn((), ())).revision, collection.uid + "/"
    unfinished = {each.key: each.record for each in await IMPORTS.scan(store, under, revision)}
    found = defaultdict[str, Noted](Noted)
    for each in await KNOWN_FILES.scan(store, under, revision):
        key, _, name = each.key.rpartition("/")
        if key in unfinished and unfinished[key].is_staged:
            continue
        noted = found[key]
        noted.turn = import_number(collection, key.removeprefix(under))
        noted.marks.update(each.record.marks)
        noted.is_finished &= name != ABANDONED and key not in unfinished
        if name.startswith(RUN_AFTER):
            noted.run_after = max(noted.run_after, int(name.removeprefix(RUN_AFTER)))

    def order(key: str) -> tuple[int, bool, int]:
        number, after = found[key].turn, found[key].run_after
        return max(number, after), bool(after), number

    return {key: found[key] for key in sorted(found, key=order)}
