"""One epoch's writes to one partition, as the versions of a new segment."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from medoid.rows.digest import MODULUS, checksums, total
from medoid.rows.placement import gather
from medoid.rows.schema import HASH, ID, VECTOR, Schema, from_matrix
from medoid.storage.segment import CHECKSUM, DELETED, EPOCH, ORIGIN, group_by_id, join, versions_with

ORDER = "$order"
"""The catalog revision at which the write was committed."""
PART_BITS = 40


class Applied(NamedTuple):
    versions: pa.Table
    gained: int
    """Live rows after, less live rows before."""
    checksum: int
    """What to add to the total of the live rows' checksums."""
    replaced: dict[int, int]
    """For each import, its rows whose ID was live already."""


def origin_of(import_number: int, part: int) -> int:
    return import_number << PART_BITS | part


def label(pieces: Sequence[tuple[pa.Table, int, int]]) -> list[pa.Table]:
    """Batches' rows, each with its order and origin, as at most two tables of writes: inserts and deletes."""
    writes = []
    for deleted in (False, True):
        if chosen := [piece for piece in pieces if (VECTOR not in piece[0].schema.names) == deleted]:
            tables, orders, origins = zip(*chosen, strict=True)
            counts = [table.num_rows for table in tables]
            table = join(tables)
            for name, values in (ORDER, orders), (ORIGIN, origins):
                table = table.append_column(name, pa.array(np.repeat(np.array(values, np.int64), counts)))
            writes.append(table.append_column(DELETED, pa.array(np.full(table.num_rows, deleted))))
    return writes


def apply(writes: Sequence[pa.Table], older_keys: Sequence[pa.Table], epoch: int, schema: Schema) -> Applied:
    """Replay labelled writes on top of the partition's segments, of which only the keys are needed."""
    writes = sorted(writes, key=lambda table: VECTOR not in table.schema.names)
    new = join([table.select([ID, HASH, ORIGIN, DELETED, ORDER]) for table in writes])
    by_commit = np.argsort(new[ORDER].to_numpy(), kind="stable")
    new = new.drop_columns(ORDER).take(by_commit)
    old = versions_with(older_keys, np.sort(new[HASH].to_numpy()))
    history = join([*(table.select(new.column_names) for table in old), new])
    order, followed = group_by_id(history)
    place = order - (history.num_rows - new.num_rows)  # among the new rows; negative for old ones
    origins, deleted = history[ORIGIN].to_numpy()[order], history[DELETED].to_numpy()[order]

    follows = np.roll(followed, 1)
    overwrites = follows & ~np.roll(deleted, 1)
    first_new = (place >= 0) & ~(follows & (np.roll(place, 1) >= 0))
    was_live = overwrites[first_new]
    winners = _winners(origins, follows)[~followed & (place >= 0)]
    changes = (place[winners] >= 0) & (was_live | ~deleted[winners])
    gained = int(np.count_nonzero(~deleted[winners]) - np.count_nonzero(was_live))
    imports, counts = np.unique(origins[overwrites & (place >= 0)] >> PART_BITS, return_counts=True)

    versions = _take(writes, by_commit[place[winners[changes]]], schema).drop_columns(ORDER)
    versions = versions.append_column(EPOCH, pa.array(np.full(versions.num_rows, epoch, np.uint32)))
    sums = checksums(versions) * ~deleted[winners[changes]]
    old_sums = np.concatenate([np.zeros(0, np.uint64), *(table[CHECKSUM].to_numpy() for table in old)])
    superseded = order[np.flatnonzero(first_new)[changes & was_live] - 1]
    return Applied(
        versions.append_column(CHECKSUM, pa.array(sums)),
        gained,
        (total(sums) - total(old_sums[superseded])) % MODULUS,
        {int(number): int(count) for number, count in zip(imports, counts, strict=True) if number},
    )


def _winners(origins: np.ndarray, follows: np.ndarray) -> np.ndarray:
    """For the last place of each ID, the place of the version that stands.

    That is the last one, except that in a run of writes from one import the highest part wins.
    """
    imports = origins >> PART_BITS
    continues = follows & (imports > 0) & (imports == np.roll(imports, 1))
    return np.lexsort((origins, np.cumsum(~continues))) if continues.any() else np.arange(len(origins))


def _take(writes: Sequence[pa.Table], rows: np.ndarray, schema: Schema) -> pa.Table:
    """The given rows of the writes, of which the deletes come last. Only chosen deletes get a zero vector."""
    tables = [table for table in writes if VECTOR in table.schema.names]
    with_vectors = sum(table.num_rows for table in tables)
    is_delete = rows >= with_vectors
    if len(tables) < len(writes):
        tombstones = join(writes[len(tables) :]).take(rows[is_delete] - with_vectors)
        zeros = from_matrix(np.zeros((tombstones.num_rows, schema.dim), schema.vector_type))
        tables.append(tombstones.append_column(VECTOR, zeros))
        rows[is_delete] = with_vectors + np.arange(tombstones.num_rows)
    return gather(join(tables), rows)
