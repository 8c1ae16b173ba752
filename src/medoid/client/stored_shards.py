"""Asking a collection's rows which files they came from, where its records cannot tell."""

from collections.abc import Iterator, Sequence

import numpy as np
import pyarrow as pa
from msgspec.structs import replace
from xxhash import xxh3_64_intdigest

from medoid.api.collections import Export
from medoid.client.collection import Collection
from medoid.readers.recipe import Recipe
from medoid.readers.shard import Shard
from medoid.rows.schema import ID, VECTOR, to_matrix

_Point = tuple[int | str, int]
"""An ID, and a digest of its vector."""

_SAMPLED = 128  # rows of each shard
_LONGEST_LIST = 50_000  # characters. One more ID still fits into a filter


def stored_among(collection: Collection, recipe: Recipe, shards: Sequence[Shard]) -> list[Shard]:
    """Those of which it has a sampled row, with the same vector."""
    samples = {shard: set(_sample(replace(recipe, skip_bad_rows=True), shard)) for shard in shards}
    wanted, found = set[_Point]().union(*samples.values()), set[_Point]()
    snapshot = collection.snapshot(partial=True).name
    hides_ids = "id" in collection.schema.attributes  # from filters
    for where in [None] if hides_ids else _filters({one for one, _ in wanted}):
        for rows in filter(len, collection.read_some(snapshot, Export(where=where))):
            found |= wanted.intersection(_points(rows))
    return [shard for shard in shards if samples[shard] & found]


def _sample(recipe: Recipe, shard: Shard) -> Iterator[_Point]:
    for rows, _ in recipe.batches(shard) if shard.rows else ():
        yield from _points(rows.take(np.arange(0, len(rows), -(-shard.rows // _SAMPLED))))


def _points(rows: pa.Table) -> Iterator[_Point]:
    digests = (xxh3_64_intdigest(vector.tobytes()) for vector in to_matrix(rows[VECTOR]))
    return zip(rows[ID].to_pylist(), digests, strict=True)


def _filters(ids: set[int | str]) -> Iterator[str]:
    while ids:
        listed = ""
        while ids and len(listed) < _LONGEST_LIST:
            one = ids.pop()
            listed += f",{one}" if isinstance(one, int) else ",'{}'".format(one.replace("'", "''"))
        yield f"id in ({listed[1:]})"
