"""What differs for the rows of an annotation, which have columns of values in place of vectors."""

from collections import Counter
from collections.abc import Sequence

import numpy as np

from medoid.errors import BadRequest
from medoid.readers.reader import Reader
from medoid.readers.recipe import Recipe
from medoid.readers.shard import Shard
from medoid.rows.columns import ID_NAMES, is_frame_index, listed
from medoid.rows.placement import hash_ids
from medoid.rows.schema import ID
from medoid.rows.vector_columns import NoVectors

_MOST_COMPARED = 1 << 25  # IDs. Of more, a share is compared, chosen by their hashes


def without_entries(tables: Sequence[Reader], id_column: str | None) -> dict[Reader, BadRequest]:
    """Those that lack IDs or values, each with its refusal. NoVectors says that it cannot be a shard."""
    ids = {
        table: {n for n in table.names if n == id_column or n.lower() in {ID, *ID_NAMES}} for table in tables
    }
    values = {table: {n for n in table.names if not is_frame_index(n)} - ids[table] for table in tables}
    whole = {
        each for each in tables if ids[each] and (values[each] or each.file.partition or len(ids[each]) > 1)
    }
    main = max((each for each in tables if each in whole), key=lambda each: each.rows, default=None)
    refusals: dict[Reader, BadRequest] = {}
    for table in (each for each in tables if each.rows):
        file, is_alike = table.file, main and not values[main].isdisjoint(values[table])
        if not ids[table]:
            may_be_a_shard = main and is_alike and file.suffix == main.file.suffix != ".json"
            refusals[table] = (BadRequest if may_be_a_shard else NoVectors)(
                f"{file.name} has no ID column. Name one of {listed(table.names)} with --id-column"
            )
        elif table not in whole or table.is_list:
            refusals[table] = NoVectors(f"{file.name} has no column of values beside its IDs")
        elif table.is_one_object and file.suffix == ".json" and not (is_alike or table is main):
            refusals[table] = NoVectors(f"{file.name} is one object, whose keys the other files lack")
    return refusals


def refuse_erasing(shards: Sequence[Shard], recipe: Recipe) -> None:
    """An entry replaces the whole of an earlier one, so it must have every column that the other had."""
    columns = {shard: frozenset(shard.columns.keys() & recipe.schema.attributes) for shard in shards}
    rows = Counter[frozenset[str]]()
    for shard in shards:
        rows[columns[shard]] += shard.rows
    if len(+rows) < 2:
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
        if lost := columns[shards[earlier]] - columns[shards[later]]:
            raise BadRequest(
                f"{shards[later].name} has IDs that {shards[earlier].name} has too, but lacks "
                f"{listed(sorted(lost))}, which would be erased for them. Join the files, or give each an "
                "annotation of its own. If later entries are meant to win, add --as-given"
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
