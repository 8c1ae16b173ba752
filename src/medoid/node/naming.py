"""Finding an annotation's entries that have a purged ID as a value."""

from typing import NamedTuple

import numpy as np
import pyarrow as pa

from medoid.net.wire import WithBulk
from medoid.node.reading import Reading
from medoid.node.shelf import Shelf
from medoid.protocol.annotations import Naming
from medoid.protocol.files import Piece, Trace, Traces
from medoid.rows.annotating import bare_columns
from medoid.rows.digest import MODULUS, Tally
from medoid.rows.ipc import decode_table, encode_table
from medoid.rows.placement import Span
from medoid.rows.schema import HASH, ID
from medoid.storage import segment
from medoid.storage.segment import ALL_KEYS, CHECKSUM, EPOCH, last_epochs


class Named(NamedTuple):
    """The entries of a piece that have a version with a purged value."""

    keys: pa.Table
    """Of all their versions, from the oldest segment on."""
    marks: list[np.ndarray]
    """For each segment, which of those versions have such a value."""

    @classmethod
    def find(
        cls, opened: Reading, piece: Piece, columns: list[str], wanted: pa.Table, through: float = np.inf
    ) -> "Named":
        versions = opened.versions(piece, list(dict.fromkeys([*ALL_KEYS, *bare_columns(columns)])))
        marks = [segment.naming(each, columns, wanted, through) for each in versions]
        hashes = [each.full[HASH].to_numpy() for each in versions]
        sought = np.unique(np.concatenate([own[its] for own, its in zip(hashes, marks, strict=True)]))
        places = [
            segment.places_with(own.searchsorted(sought), own.searchsorted(sought, "right")) for own in hashes
        ]
        keys = [each.full.select(ALL_KEYS).take(own) for each, own in zip(versions, places, strict=True)]
        return cls(segment.join(keys), [its[own] for its, own in zip(marks, places, strict=True)])

    @property
    def live(self) -> pa.Table:
        """The keys of the marked versions that nothing has replaced, sorted by hash."""
        live = segment.live_at(self.keys, np.iinfo(np.uint32).max)
        return self.keys.take(live[np.concatenate(self.marks)[live]])


async def trace_values(shelf: Shelf, asked: Trace, wanted: pa.Table) -> Traces:
    opened, piece = Reading(shelf, bare_columns(asked.columns)), Piece(tuple(asked.segments), asked.span)

    def look() -> Traces:
        named = Named.find(opened, piece, asked.columns, wanted, asked.through)
        live = named.live
        tally = Tally.of(asked.span, live[HASH].to_numpy(), live[CHECKSUM].to_numpy())
        files = [file.name for file, own in zip(asked.segments, named.marks, strict=True) if own.any()]
        changes = segment.lifetimes_of(named.keys, np.concatenate(named.marks)) if files else {}
        return Traces(changes, sum(tally.checksums) % MODULUS, [], files, tally)

    return await opened.run([piece], look)


async def naming(shelf: Shelf, asked: Naming, bulk: memoryview) -> WithBulk[None]:
    others = [name for name in bare_columns(asked.columns) if name != ID]
    opened, whole = Reading(shelf, others), Piece((asked.segment,), Span())

    def look() -> pa.Buffer:
        (versions,) = opened.versions(whole, [ID, EPOCH, *others])
        found = segment.naming(versions, asked.columns, decode_table(bulk), np.inf)
        return encode_table(last_epochs([versions.full.select([ID, EPOCH]).filter(found)])[: asked.most])

    return WithBulk(None, [await opened.run([whole], look)])
