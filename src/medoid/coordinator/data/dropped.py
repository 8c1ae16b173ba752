"""A stand-in for a team's dropped collections of one name, so that what they left can still be purged.

It has no rows and no record. Its purge reaches annotations, results and backups by name and owner.
"""

from collections.abc import Iterable

from medoid.catalog.data import COLLECTIONS, DROPPED, Collection, Dropped
from medoid.catalog.etcd import Etcd
from medoid.catalog.holds import Identity, Label
from medoid.catalog.layout import digest_of
from medoid.rows.schema import ID, Schema


async def stand_ins(store: Etcd, name: str, labels: Iterable[Label]) -> list[Collection]:
    """One for each team that is known to have had a collection of that name, and has none now."""
    live = [Identity.of(each.record) for each in await COLLECTIONS.scan(store)]
    drops = [each.record for each in await DROPPED.scan(store, name + "/")]
    id_types: dict[str, set[str]] = {each.owner: set() for each in drops if isinstance(each, Dropped)}
    for known in *live, *(each for label in labels for each in label.collections.values()):
        if known.name == name:
            id_types.setdefault(known.owner, set()).add(known.id_type)
        for column, relative in known.relatives.items():
            if relative.name == name:
                id_types.setdefault(relative.owner, set()).update([known.id_type] * (column == ID))
    return [
        Collection(
            name=name,
            uid=digest_of("dropped", name, owner)[:16],
            owner=owner,
            schema=Schema(dim=0, id_type="int64" if id_types[owner] == {"int64"} else "string"),
            partitions=1,
            placement_key=0,
            created=0,
            request_id="",
        )
        for owner in sorted(id_types.keys() - {each.owner for each in live if each.name == name})
    ]
