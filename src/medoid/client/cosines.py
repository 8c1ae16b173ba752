"""Telling what a match ran against from its answer alone, by computing some of its cosines again."""

import numpy as np
import pyarrow as pa

from medoid.api.collections import CollectionInfo, Export
from medoid.client.collection import Collection
from medoid.client.transport import Transport, path_of
from medoid.errors import BadRequest
from medoid.readers.source import Source
from medoid.rows.annotating import NEAREST
from medoid.rows.ids import usable_ids
from medoid.rows.schema import ID, VECTOR, to_matrix

_RECOMPUTED = 64
_ROUNDING = 1e-3


def has_cosines_to(transport: Transport, source: Source, parent: Collection, name: str) -> bool:
    """Whether a match's first cosines are those to that collection's rows. Some may have changed since."""
    batches = (rows for index in range(len(source.files)) for rows, _ in source.batches(index))
    try:
        first = next(filter(len, batches))
        first = first.select([ID, NEAREST, "similarity"]).drop_null().slice(0, _RECOMPUTED)
        other = Collection(transport, transport.call("GET", path_of("collections", name), CollectionInfo))
        own, near = _directions(parent, first[ID]), _directions(other, first[NEAREST])
        agree = [
            abs(own[str(one)] @ near[str(nearest)] - float(cosine)) <= _ROUNDING
            for one, nearest, cosine in zip(*first.to_pydict().values(), strict=True)
            if str(one) in own and str(nearest) in near
        ]
    except (BadRequest, StopIteration, KeyError, ValueError):  # the files are of something else
        return False
    return 2 * sum(agree) > len(agree)


def _directions(collection: Collection, ids: pa.ChunkedArray) -> dict[str, np.ndarray]:
    wanted = usable_ids(ids.unique(), collection.schema.id_type).drop_null().to_pylist()
    texts = (str(each) if isinstance(each, int) else "'" + each.replace("'", "''") + "'" for each in wanted)
    asked = Export(where=f"id in ({', '.join(texts)})", columns=["vector"])
    return {
        str(one): vector / (np.linalg.norm(vector) or 1.0)
        for rows in collection.read_some(collection.snapshot(partial=True).name, asked)
        for one, vector in zip(rows[ID].to_pylist(), to_matrix(rows[VECTOR]).astype(np.float64), strict=True)
    }
