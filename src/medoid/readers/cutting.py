"""How an import's rows are cut into numbered parts, alike by a client and by the nodes.

A *feed* is a run of shards, which one reader takes in order. If `part_bytes` is 0, each shard is a feed, and
each batch a part.
"""

from collections.abc import Iterable, Iterator, Sequence

import pyarrow as pa

from medoid.api.transfers import MAX_LISTED
from medoid.readers.recipe import Batch, Recipe
from medoid.rows.checks import BadRow
from medoid.rows.origins import joined


def size_of(recipe: Recipe, rows: int) -> int:
    """About their bytes."""
    return rows * (recipe.vector_bytes + 16 + 8 * len(recipe.schema.attributes))


def feeds_of(recipe: Recipe, rows: Sequence[int], part_bytes: int) -> list[list[int]]:
    """The places of each feed's shards, from the `rows` of every shard."""
    feeds, size = list[list[int]](), 0
    for place in (place for place, count in enumerate(rows) if count):
        own = size_of(recipe, rows[place])
        if not feeds or size + own > part_bytes:
            feeds.append([])
            size = 0
        feeds[-1].append(place)
        size += own
    if part_bytes:
        return feeds
    by_first = {feed[0]: feed for feed in feeds}
    return [by_first.get(place, []) for place in range(len(rows))]


def parts_of(
    recipe: Recipe, batches: Iterable[Batch], rows: int, part_bytes: int
) -> Iterator[tuple[Batch, bool]]:
    """Each part of a feed of so many `rows`, and whether it is the last. It keeps none while it waits."""
    tables, skipped, left, size = list[pa.Table](), list[BadRow](), rows, 0

    def cut() -> tuple[Batch, bool]:
        part = Batch(joined(tables), list(skipped))
        tables.clear()
        skipped.clear()
        return part, not left

    for sound, bad in batches:
        tables.append(sound)
        skipped += bad
        left -= len(sound) + len(bad)
        size += sound.nbytes
        if left and (size + recipe.batch_bytes // 2 >= part_bytes or len(skipped) >= MAX_LISTED):
            size = 0
            yield cut()
    if tables:
        yield cut()  # only now has every reader seen its file's end
