"""A row replaces the whole of an earlier one, so a file that lacks a column can erase it."""

from collections import Counter
from collections.abc import Sequence

import numpy as np

from medoid.errors import BadRequest
from medoid.readers.recipe import Recipe
from medoid.readers.shard import Shard
from medoid.rows.columns import is_result, listed
from medoid.rows.placement import hash_ids
from medoid.rows.schema import ID

_MOST_COMPARED = 1 << 25  # IDs. Of more, a share is compared, chosen by their hashes


def refuse_erasing(shards: Sequence[Shard], recipe: Recipe) -> None:
    """A user's own file of rows may: it corrects their vectors. Entries, results and exports do not."""
    columns = {shard: frozenset(shard.columns.keys() & recipe.schema.attributes) for shard in shards}
    rows = Counter[frozenset[str]]()
    for shard in shards:
        rows[columns[shard]] += shard.rows
    suspects = {
        each
        for each in shards
        if not recipe.schema.dim or each.vectors.stamp or is_result(each.vectors.names)
    }
    if len(+rows) < 2 or all(len(columns[each]) == len(recipe.schema.attributes) for each in suspects):
        return
    # Of the files with the usual columns, only the IDs that the others have too are held.
    ((usual, count),) = rows.most_common(1)
    step = -(-(rows.total() - count) // _MOST_COMPARED)
    shards = [shard for shard in shards if shard.rows]
    hashes = {shard: _hashes(shard, recipe, step) for shard in shards if columns[shard] != usual}
    among = np.unique(np.concatenate(list(hashes.values())))
    parts = [hashes[each] if each in hashes else _hashes(each, recipe, step, among) for each in shards]
    order = np.argsort(ids := np.concatenate(parts), kind="stable")
    owners, repeats = (
        np.repeat(np.arange(len(shards)), list(map(len, parts)))[order],
        ~np.diff(ids[order]).astype(bool),
    )
    for earlier, later in np.unique(np.stack([owners[:-1], owners[1:]], axis=1)[repeats], axis=0):
        if shards[later] in suspects and (lost := columns[shards[earlier]] - columns[shards[later]]):
            advice = "Leave it out" if recipe.schema.dim else "Join the files, or give each an annotation"
            raise BadRequest(
                f"{shards[later].name} has IDs that {shards[earlier].name} has too, but lacks "
                f"{listed(sorted(lost))}, which would be erased for them. {advice}. "
                "If later rows are meant to win, add --as-given"
            )


def _hashes(shard: Shard, recipe: Recipe, step: int, among: np.ndarray | None = None) -> np.ndarray:
    """Of every `step`-th ID. `among` is sorted."""
    parts = []
    for table in recipe.ids_of(shard):
        hashes = hash_ids(table[ID])
        if among is None:
            parts.append(hashes[hashes % np.uint64(step) == 0])
        else:
            parts.append(hashes[among.searchsorted(hashes) < among.searchsorted(hashes, "right")])
    return np.concatenate(parts)
