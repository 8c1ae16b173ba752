"""Finding an annotation's entries that have a purged ID as a value."""

import pyarrow as pa

from medoid.net.wire import WithBulk
from medoid.node.reading import Reading
from medoid.node.shelf import Shelf
from medoid.protocol.annotations import Naming
from medoid.protocol.files import Piece
from medoid.rows.annotating import is_among
from medoid.rows.ipc import decode_table, encode_table
from medoid.rows.placement import Span
from medoid.rows.schema import ID
from medoid.storage.segment import EPOCH, last_epochs


async def naming(shelf: Shelf, asked: Naming, bulk: memoryview) -> WithBulk[None]:
    others = [name for name in asked.columns if name != ID]
    opened, whole = Reading(shelf, others), Piece((asked.segment,), Span())

    def look() -> pa.Buffer:
        (versions,), wanted = opened.versions(whole, [ID, EPOCH, *others]), decode_table(bulk)[ID]
        keys = versions.full.select([ID, EPOCH])
        found = [keys[:0]]
        for places, values in map(versions.cells, set(asked.columns).intersection(versions.names)):
            found.append(keys.take(places[is_among(values, wanted).to_numpy()]))
        return encode_table(last_epochs(found)[: asked.most])

    return WithBulk(None, [await opened.run([whole], look)])
