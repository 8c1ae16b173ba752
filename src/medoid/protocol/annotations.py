"""Fetching the entries that annotations have for a partition, and finding those that name purged rows."""

from collections.abc import Callable

import msgspec
import pyarrow as pa

from medoid.net.loops import all_of
from medoid.net.peers import Peers
from medoid.net.wire import Rpc
from medoid.protocol.fetching import fetch_rows
from medoid.protocol.files import FileRef, Join, PartitionRef, Rows
from medoid.rows.annotating import CHANGED, Names, filled
from medoid.rows.schema import Schema


class Naming(msgspec.Struct, frozen=True):
    """The versions, live or not, that have one of the bulk's IDs in one of these columns."""

    segment: FileRef
    columns: list[str]
    most: int


NAMING = Rpc("files.naming", Naming, type(None))
"""The reply's bulk has their IDs, each with the epoch of its last such version."""


class Unjudged(msgspec.Struct, frozen=True):
    """Those of the rows that were not live at another epoch, and may pass a filter."""

    rows: Rows
    epoch: int
    where: str | None
    names: Names
    """The filter's conditions on any other columns are taken to hold."""


COUNT_UNJUDGED = Rpc("files.unjudged", Unjudged, int)
"""Only coordinators of release 0.7.0 ask."""


async def fetch_entries(peers: Peers, partition: PartitionRef) -> Callable[[pa.Table], pa.Table]:
    """Returns what fills in the annotations' columns, in any table with the partition's IDs and hashes."""
    schema = partition.schema
    needed = [
        join for join in partition.joins if join.pieces and join.names.keys() & schema.attributes.keys()
    ]

    async def fetch(join: Join) -> pa.Table:
        kinds = {
            own: schema.attributes[name] for name, own in join.names.items() if name in schema.attributes
        }
        shape = Schema(dim=0, id_type=schema.id_type, attributes=kinds if join.since is None else {})
        wanted = [
            Rows(piece, join.epoch, shape, join.since, join.since is not None and CHANGED in kinds)
            for piece in join.pieces
        ]
        entries = (await fetch_rows(peers, wanted)).combine_chunks()
        for name in () if join.since is None else kinds:
            entries = entries.append_column(name, pa.repeat(True, len(entries)))
        return entries

    def fill(rows: pa.Table) -> pa.Table:
        for join, entries in zip(needed, tables, strict=True):
            rows = filled(rows, entries, join.names)
        return rows

    tables = await all_of(map(fetch, needed)) if needed else []
    return fill
