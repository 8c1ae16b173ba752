"""The parts that a resumed import sends again, since an excerpt of it may have undone their corrections."""

from collections.abc import Sequence

from medoid.catalog.data import IMPORTS, PARTS, REPEATS, Import, Receipt
from medoid.catalog.etcd import Etcd, Op
from medoid.catalog.tables import Stored


async def calling_for(store: Etcd, uid: str, import_ids: Sequence[str], origin: int) -> list[Op]:
    """To commit with the part, of that origin, of an excerpt of these imports."""
    unfinished = await IMPORTS.get_many(store, [f"{uid}/{each}" for each in import_ids])
    return [REPEATS.put(each.key + "/", Receipt(rows=0, repeated=0, body=str(origin))) for each in unfinished]


async def due(store: Etcd, key: str, parts: Sequence[Stored[Receipt]]) -> set[int]:
    """The numbers of those `parts` of the import with this key that are yet to be repeated."""
    found = {each.key: each for each in await REPEATS.scan(store, key + "/")}
    if (call := found.get(key + "/")) is None:
        return set()
    earlier = (int(each.key.rpartition("/")[2]) for each in parts if each.created < call.revision)
    return {part for part in earlier if _key(call, part) not in found}


async def of_part(store: Etcd, running: Stored[Import], part: int) -> tuple[str, Receipt] | None:
    """If it comes as a repeat: the key of that one's receipt, and the first receipt."""
    call = await REPEATS.get(store, running.key + "/")
    first = call and await PARTS.get(store, f"{running.key}/{part}")
    return (_key(call, part), first.record) if call and first and first.created < call.revision else None


def _key(call: Stored[Receipt], part: int) -> str:
    return f"{call.key}{call.record.body}/{part}"
