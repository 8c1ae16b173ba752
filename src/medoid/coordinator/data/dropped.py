"""A stand-in for a team's dropped collections of one name, so that what they left can still be purged.

It has no rows and no record. Its purge reaches annotations, results and backups by name and owner.
"""

from collections import defaultdict
from collections.abc import Iterable

from medoid.catalog.data import COLLECTIONS, DROPPED, Collection, Dropped
from medoid.catalog.etcd import Etcd
from medoid.catalog.holds import Identity, Label
from medoid.catalog.layout import digest_of
from medoid.catalog.links import each_link
from medoid.rows.schema import ID, Schema


async def stand_ins(store: Etcd, name: str, labels: Iterable[Label]) -> list[Collection]:
    """One for each team that is known to have dropped a collection of that name."""
    live = {each.record.uid: Identity.of(each.record) for each in await COLLECTIONS.scan(store)}
    id_types = defaultdict[str, set[str]](set)
    for drop in (each.record for each in await DROPPED.scan(store, name + "/")):
        if isinstance(drop, Dropped):
            id_types[drop.owner].update(filter(None, [drop.id_type]))
    for uid, known in *live.items(), *(each for label in labels for each in label.collections.items()):
        if known.name == name and uid not in live:
            id_types[known.owner].add(known.id_type)
        for column, relative in each_link(known.relatives):
            if relative.name == name and relative.uid not in live:
                id_types[relative.owner].update([known.id_type] * (column == ID))
    return [
        stand_in(name, digest_of("dropped", name, owner)[:16], owner, id_types[owner] == {"int64"})
        for owner in sorted(id_types)
    ]


def stand_in(name: str, uid: str, owner: str = "", has_numbers: bool = False) -> Collection:
    return Collection(
        name=name,
        uid=uid,
        owner=owner,
        schema=Schema(dim=0, id_type="int64" if has_numbers else "string"),
        partitions=1,
        placement_key=0,
        created=0,
        request_id="",
    )
