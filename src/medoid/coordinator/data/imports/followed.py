"""The records of the tables that a collection follows."""

import zlib
from collections.abc import Sequence

import numpy as np
from msgspec.structs import asdict, replace

from medoid.api.tables import MOST_TURNS, TableInfo
from medoid.catalog.data import IMPORTED_TABLES, Collection, ImportedTable
from medoid.catalog.etcd import Etcd
from medoid.catalog.tables import Stored


async def followed_by(store: Etcd, collection: Collection) -> list[Stored[ImportedTable]]:
    """In the order of their last imports."""
    found = await IMPORTED_TABLES.scan(store, collection.uid + "/")
    # Release 0.7.0 did not record a table's column of IDs, but its collection may have read only one.
    only = columns[0] if len(columns := collection.id_columns or []) == 1 else ""
    found = [replace(it, record=replace(it.record, id_column=it.record.id_column or only)) for it in found]
    return sorted(found, key=lambda each: each.record.turns[-1])


async def tables_of(store: Etcd, collection: Collection) -> list[TableInfo]:
    found = (asdict(each.record) for each in await followed_by(store, collection))
    return [TableInfo(**{name: each[name] for name in TableInfo.__struct_fields__}) for each in found]


def turns_of(table: ImportedTable) -> list[int]:
    bits = np.frombuffer(table.earlier_turns and zlib.decompress(table.earlier_turns), np.uint8)
    return [*np.flatnonzero(np.unpackbits(bits)).tolist(), *table.turns]


def with_turns(table: ImportedTable, turns: Sequence[int], may_pack: bool) -> ImportedTable:
    """A collection has under a million, so a bit for each fits the record."""
    if len(turns) < MOST_TURNS or not may_pack:
        return replace(table, turns=list(turns), earlier_turns=b"")
    bits = np.zeros(turns[-1], bool)
    bits[list(turns[:-1])] = True
    return replace(table, turns=[turns[-1]], earlier_turns=zlib.compress(np.packbits(bits).tobytes()))
