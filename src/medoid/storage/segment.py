"""A segment file: versions of one partition's rows, from a run of epochs, sorted by (HASH, ID, EPOCH).

Each version says in which epoch it was written, so one set of segments serves every snapshot. The keys are a
section of their own, because a seal needs nothing else of the older segments.
"""

from collections.abc import Sequence

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from medoid.rows.ipc import decode_table, encode_table
from medoid.rows.placement import Span, gather, partition_of
from medoid.rows.schema import HASH, ID, Schema
from medoid.storage.container import Packed, pack

EPOCH = "$epoch"
ORIGIN = "$origin"
"""The import and part that wrote the version, or 0."""
DELETED = "$deleted"
"""The version is a tombstone: its vector is zeros and its attributes are null."""
CHECKSUM = "$checksum"
"""The version's part in the digest of a snapshot that holds it; 0 for a tombstone."""
KEYS = [ID, HASH, EPOCH, ORIGIN, DELETED, CHECKSUM]
KEYS_SECTION = 0


def pack_segment(versions: pa.Table) -> Packed:
    return pack([encode_table(versions.select(KEYS)), encode_table(versions.drop_columns(KEYS))])


def read_segment(sections: Sequence[memoryview]) -> pa.Table:
    keys, values = map(decode_table, sections)
    return pa.Table.from_arrays(keys.columns + values.columns, keys.column_names + values.column_names)


def join(tables: Sequence[pa.Table]) -> pa.Table:
    """The tables end to end, without a copy. An attribute that one lacks is null there."""
    return tables[0] if len(tables) == 1 else pa.concat_tables(tables, promote_options="default")


def within(tables: Sequence[pa.Table], span: Span) -> list[pa.Table]:
    """The span's rows of each sorted table that has any. A file from before a split has other rows too."""
    return [rows for rows in map(span.cut, tables) if rows.num_rows]


def group_by_id(table: pa.Table) -> tuple[np.ndarray, np.ndarray]:
    """A stable order by (HASH, ID), and for each place in it whether the next row has the same ID."""
    hashes = table[HASH].to_numpy()
    order = np.argsort(hashes, kind="stable")  # a merge sort, so sorted runs are nearly free
    ordered = hashes[order]
    followed = np.zeros(len(order), bool)
    tied = np.flatnonzero(ordered[1:] == ordered[:-1])
    if len(tied):
        ids = table[ID].combine_chunks()
        same = _equal(ids, order, tied)
        if not same.all():  # different strings with one hash
            by = [(HASH, "ascending"), (ID, "ascending")]
            order = pc.sort_indices(table.select([HASH, ID]), by).to_numpy().astype(np.int64)
            same = _equal(ids, order, tied)
        followed[tied] = same
    return order, followed


def _equal(ids: pa.Array, order: np.ndarray, places: np.ndarray) -> np.ndarray:
    return pc.equal(ids.take(order[places]), ids.take(order[places + 1])).to_numpy(zero_copy_only=False)


def merge(segments: Sequence[pa.Table]) -> pa.Table:
    """Consecutive segments, oldest first, as one."""
    versions = join(segments)
    return versions if len(segments) == 1 else gather(versions, group_by_id(versions)[0])


def merge_and_prune(segments: Sequence[pa.Table], epochs: Sequence[int]) -> pa.Table:
    """A partition's oldest segments as one, less the versions that nobody can see.

    A version stays if it is the newest, or if it was at one of the sorted `epochs`.
    """
    versions = join(segments)
    order, followed = group_by_id(versions)
    first_seen = np.searchsorted(epochs, versions[EPOCH].to_numpy()[order])
    seen = ~followed | (first_seen != np.roll(first_seen, -1))
    owner = (np.cumsum(~followed) - ~followed)[seen]
    order = order[seen]
    deleted = versions[DELETED].to_numpy()[order]
    hides_a_row = np.append(False, (owner[1:] == owner[:-1]) & ~deleted[:-1])[: len(order)]
    return gather(versions, order[~deleted | hides_a_row])


def versions_with(segments: Sequence[pa.Table], sorted_hashes: np.ndarray) -> list[pa.Table]:
    """Each segment's versions that have one of the hashes, for those segments that have any."""
    found = []
    for keys in segments:
        hashes = keys[HASH].to_numpy()
        starts = np.searchsorted(hashes, sorted_hashes)
        starts = np.unique(starts[hashes[np.minimum(starts, len(hashes) - 1)] == sorted_hashes])
        if len(starts):
            counts = np.searchsorted(hashes, hashes[starts], "right") - starts
            firsts = np.repeat(starts - np.cumsum(counts) + counts, counts)
            found.append(keys.take(firsts + np.arange(len(firsts))))
    return found


def lifetimes(segments: Sequence[pa.Table], wanted: pa.Table, through: float = np.inf) -> dict[int, int]:
    """By how much each epoch changed the number of live rows among the wanted, sorted (HASH, ID).

    Only rows that were written `through` that epoch count.
    """
    if not (found := versions_with(segments, wanted[HASH].to_numpy())):
        return {}
    versions = join(found)
    versions = versions.filter(pc.is_in(versions[ID], wanted[ID].combine_chunks()))
    order, followed = group_by_id(versions)
    live = (~versions[DELETED].to_numpy() & (versions[EPOCH].to_numpy() <= through))[order]
    change = live.astype(np.int64) - np.roll(live & followed, 1)
    epochs, which = np.unique(versions[EPOCH].to_numpy()[order], return_inverse=True)
    return dict(zip(epochs.tolist(), np.bincount(which, change).astype(np.int64).tolist(), strict=True))


def _live(versions: pa.Table, epoch: int) -> np.ndarray:
    """The places of the versions that were live at `epoch`, in the order of (HASH, ID)."""
    hashes = versions[HASH].to_numpy()
    if (hashes[1:] > hashes[:-1]).all():  # in order, and one version of each row: most compacted partitions
        return np.flatnonzero((versions[EPOCH].to_numpy() <= epoch) & ~versions[DELETED].to_numpy())
    order, followed = group_by_id(versions)
    written = versions[EPOCH].to_numpy()[order] <= epoch
    return order[written & ~(followed & np.roll(written, -1)) & ~versions[DELETED].to_numpy()[order]]


def count_live(keys: Sequence[pa.Table], epoch: int, span: Span) -> list[int]:
    """The rows that were live at `epoch` in each of the span's partitions."""
    counts = np.zeros(span.stop - span.first, np.int64)
    if keys := within(keys, span):
        versions = join(keys)
        hashes = versions[HASH].to_numpy()[_live(versions, epoch)]
        np.add.at(counts, partition_of(hashes, span.partitions) - span.first, 1)
    return counts.tolist()


def to_purge(versions: pa.Table, wanted: pa.Table, through: int) -> np.ndarray:
    """What a purge erases: the wanted IDs' versions up to the epoch `through`, and the next's tombstones."""
    hidden_since = versions[EPOCH].to_numpy().astype(np.int64) - versions[DELETED].to_numpy()
    return (hidden_since <= through) & pc.is_in(versions[ID], wanted[ID].combine_chunks()).to_numpy()


def live_checksums(segments: Sequence[pa.Table], wanted: pa.Table, through: int) -> np.ndarray:
    """Those of the versions that a purge erases and that are live: in a backup, which lacks its delete."""
    if not (found := versions_with(segments, wanted[HASH].to_numpy())):
        return np.zeros(0, np.uint64)
    versions = join(found)
    live = versions.take(_live(versions, np.iinfo(np.uint32).max))
    return live[CHECKSUM].to_numpy()[to_purge(live, wanted, through)]


def without(versions: pa.Table, purged: np.ndarray) -> pa.Table:
    """A copy, so that no byte of those versions stays behind in a buffer."""
    return versions.take(np.flatnonzero(~purged)).combine_chunks()


def share_of(segments: Sequence[pa.Table], epoch: int, schema: Schema) -> pa.Table:
    """The rows that were live at `epoch`. One segment that holds just those is not copied."""
    columns = schema.arrow()
    if not segments:
        return pa.Table.from_arrays([pa.array([], field.type) for field in columns], schema=columns)
    versions = join(segments)
    live = _live(versions, epoch)
    known = set(versions.column_names)
    share = versions.select([name for name in columns.names if name in known])
    if len(segments) > 1 or len(live) < len(versions):
        share = gather(share, live)
    arrays = [
        share[field.name] if field.name in known else pa.nulls(len(live), field.type) for field in columns
    ]
    return pa.Table.from_arrays(arrays, schema=columns)
