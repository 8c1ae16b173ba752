"""The record of each table that a collection has rows of, and what the import of a version does to it."""

from typing import NamedTuple

from msgspec.structs import asdict, replace

from medoid.api.tables import MOST_TURNS, TableInfo, TableVersion
from medoid.catalog.data import IMPORTED_TABLES, Collection, Import, ImportedTable
from medoid.catalog.etcd import Compare, Etcd, Op

_IN_A_SNAPSHOT = 8


class Succession(NamedTuple):
    """How an import's commit follows the earlier ones of its table."""

    ends: tuple[int, ...] = ()
    """The turns whose rows it deletes, unless it writes them again."""
    is_outdated: bool = False
    """A later import of the table has been finished, so all its rows give way."""
    is_baseless: bool = False
    """It has read only what was new, and another import has since changed the rest."""
    when: tuple[Compare, ...] = ()
    ops: tuple[Op, ...] = ()
    old: tuple[TableVersion, ...] = ()
    new: TableVersion | None = None

    def versions_after(self, versions: tuple[TableVersion, ...]) -> tuple[TableVersion, ...]:
        """For the head, from which snapshots take them: those of the tables that were imported last."""
        kept = list(reversed(versions))
        for each in self.old:
            if each in kept:  # only once, as two tables may have had the same place and number
                kept.remove(each)
        return (*reversed(kept), self.new)[-_IN_A_SNAPSHOT:] if self.new else versions


async def tables_of(store: Etcd, collection: Collection) -> list[TableInfo]:
    found = (each.record for each in await IMPORTED_TABLES.scan(store, collection.uid + "/"))
    return [TableInfo(**asdict(each)) for each in sorted(found, key=lambda each: each.turns[-1])]


async def succession_of(store: Etcd, collection: Collection, running: Import) -> Succession:
    if not (planned := running.plan and running.plan.table):
        return Succession()
    keys = [f"{collection.uid}/{key}" for key in dict.fromkeys([planned.new.key, *planned.joins])]
    found = {each.key: each for each in await IMPORTED_TABLES.get_many(store, keys)}
    when = tuple(
        IMPORTED_TABLES.unchanged(found[key]) if key in found else IMPORTED_TABLES.absent(key) for key in keys
    )
    turns = sorted(turn for each in found.values() for turn in each.record.turns)
    if turns and turns[-1] > running.number:
        return Succession(is_outdated=True, when=when)
    if planned.adds_to and [each.record.pieces for each in found.values()] != [planned.adds_to]:
        return Succession(is_baseless=True)
    # Turns that have ended are kept for a while, since a loss can bring their rows back.
    kept = turns if planned.adds_to else turns[-MOST_TURNS // 2 :]
    record = ImportedTable(**asdict(replace(planned.new, turns=[*kept, running.number])))
    ops = IMPORTED_TABLES.put(keys[0], record), *map(IMPORTED_TABLES.delete, keys[1:])
    old = tuple(each.record.table for each in found.values())
    return Succession(() if planned.adds_to else tuple(turns), when=when, ops=ops, old=old, new=record.table)
