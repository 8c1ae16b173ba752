"""One epoch's writes to one tablet, as the versions of a new segment."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from medoid.errors import Error
from medoid.rows import ragged
from medoid.rows.digest import MODULUS, Tally, checksums, count_differing, total
from medoid.rows.placement import Span
from medoid.rows.ragged import Ragged
from medoid.rows.schema import HASH, ID, VECTOR
from medoid.storage.batch import kind_of
from medoid.storage.part_origins import (
    as_part,
    import_in,
    of_excerpt,
    of_files,
    of_repeat,
    part_in,
    series_of,
)
from medoid.storage.recounting import fingerprints
from medoid.storage.segment import (
    CHECKSUM,
    DELETED,
    EPOCH,
    ORIGIN,
    WIDTH,
    group_by_id,
    join,
    outlasts,
    versions_with,
    widths,
)

ORDER = "$order"
"""The catalog revision at which the write was committed."""
_ALL = Span()
_HISTORY = [ID, HASH, ORIGIN, DELETED]


class Applied(NamedTuple):
    versions: Ragged
    gained: int
    """Live rows after, less live rows before."""
    died: int
    """Rows that were live before, and are replaced or deleted."""
    checksum: int
    """What to add to the total of the live rows' checksums."""
    replaced: dict[int, int]
    """For each import, its rows whose ID was live already."""
    born_bytes: int
    """In the rows among the versions."""
    died_bytes: int
    """In the rows that died, as far as the older keys have widths."""
    tombstone_bytes: int
    by_partition: Tally
    """`gained` and `checksum` for each partition of the span."""
    outdated: bytes
    """The fingerprints of the rows that died."""
    differing: int
    """The IDs of which parts have different rows."""


def label(pieces: Sequence[tuple[pa.Table, int, int]], has_vectors: bool = True) -> list[Ragged]:
    """Batches' rows, each with its order and origin, as at most two tables of writes: inserts and deletes."""
    writes = []
    for deleted in (False, True):
        if chosen := [piece for piece in pieces if (kind_of(piece[0]) == "delete") == deleted]:
            tables, orders, origins = zip(*chosen, strict=True)
            if has_vectors and not deleted and not all(VECTOR in table.schema.names for table in tables):
                raise Error("a batch has rows with no vector, though its collection has vectors")
            counts = [table.num_rows for table in tables]
            rows = ragged.join([Ragged(table.replace_schema_metadata()) for table in tables])
            are_deleted = np.full(len(rows), deleted)
            if DELETED in rows.names:  # entries that named a purged row
                places, marks = rows.cells(DELETED)
                are_deleted[places] = marks.to_numpy()
                rows = rows.select([name for name in rows.names if name != DELETED])
            for name, values in (ORDER, orders), (ORIGIN, origins):
                rows = rows.with_column(name, np.repeat(np.array(values, np.int64), counts))
            writes.append(rows.with_column(DELETED, are_deleted))
    return writes


def apply(
    writes: Sequence[Ragged],
    older_keys: Sequence[pa.Table],
    epoch: int,
    span: Span = _ALL,
    oldest_import: int = 0,
) -> Applied:
    """Replay labelled writes on top of the span's segments, of which only the keys are needed.

    The delete of an absent ID is stored only to keep out the unfinished imports, from the oldest's turn on.
    """
    written = ragged.join(writes)
    by_commit = np.argsort(written.full[ORDER].to_numpy(), kind="stable")
    new = written.full.select(_HISTORY).take(by_commit)
    old = versions_with(older_keys, np.sort(new[HASH].to_numpy()))
    history = join([*(table.select(_HISTORY) for table in old), new])
    order, followed = group_by_id(history)
    place = order - (history.num_rows - new.num_rows)  # among the new rows; negative for old ones
    turns, deleted = history[ORIGIN].to_numpy()[order], history[DELETED].to_numpy()[order]
    origins = as_part(turns)
    which_id, is_new = np.cumsum(~np.roll(followed, 1)), place >= 0

    outranked, highest = _rank_parts(which_id, origins, deleted, is_new)
    stands = ~(outranked & is_new)
    previous = np.roll(np.maximum.accumulate(np.where(stands, np.arange(len(order)), 0)), 1)
    overwrites = np.roll(followed, 1) & ~deleted[previous]
    replaces = overwrites & is_new & ~deleted & ~of_repeat(origins)
    imports, counts = np.unique(import_in(origins[replaces]), return_counts=True)

    taken = np.flatnonzero(stands & is_new)
    firsts = taken[np.diff(which_id[taken], prepend=-1) != 0]
    winners = taken[np.diff(which_id[taken], append=-1) != 0]
    was_live = overwrites[firsts]
    stored = winners[was_live | ~deleted[winners] | outlasts(turns[winners], oldest_import)]
    # An import's highest part leaves a tombstone if it is replaced at once, since a lower one may yet come.
    traces = np.setdiff1d(taken[highest[taken] & ~deleted[taken]], stored, assume_unique=True)

    rows = written.select([name for name in written.names if name != ORDER])
    if len(traces):
        tombstones = Ragged(new.take(place[traces])).with_column(DELETED, np.ones(len(traces), bool))
        rows = ragged.join([rows, tombstones])
    sources = np.append(by_commit[place[stored]], len(written) + np.arange(len(traces)))
    versions = rows.gather(sources[np.argsort(np.append(stored, traces), kind="stable")])
    is_row, sizes = ~versions.full[DELETED].to_numpy(), widths(versions)
    sums = checksums(versions) * is_row
    superseded = order[previous[firsts[was_live]]]
    died_hashes, died_sums = _joined(old, HASH)[superseded], _joined(old, CHECKSUM)[superseded]
    hashes = np.append(versions.full[HASH].to_numpy(), died_hashes)
    again = (origins > 0) & ~deleted & (followed | np.roll(followed, 1))
    return Applied(
        versions.with_column(EPOCH, np.full(len(versions), epoch, np.uint32)).with_column(CHECKSUM, sums),
        int(np.count_nonzero(~deleted[winners])) - len(superseded),
        len(superseded),
        (total(sums) - total(died_sums)) % MODULUS,
        {int(number): int(count) for number, count in zip(imports, counts, strict=True) if number},
        int(sizes[is_row].sum()),
        int(_joined(old, WIDTH)[superseded].sum()),
        int(sizes[~is_row].sum()),
        Tally.of(span, hashes, np.append(sums, died_sums), np.append(is_row, np.full(len(superseded), -1))),
        fingerprints(died_hashes),
        _differing(written, old, by_commit[place[again & is_new]], order[again & ~is_new]),
    )


def _differing(written: Ragged, old: Sequence[pa.Table], new_rows: np.ndarray, old_rows: np.ndarray) -> int:
    if not len(new_rows):
        return 0
    rows = written.gather(new_rows)
    hashes = np.append(rows.full[HASH].to_numpy(), _joined(old, HASH)[old_rows])
    return count_differing(hashes, np.append(checksums(rows), _joined(old, CHECKSUM)[old_rows]))


def _joined(tables: Sequence[pa.Table], name: str) -> np.ndarray:
    parts = (
        each[name].to_numpy() if name in each.column_names else np.zeros(len(each), np.uint64)
        for each in tables
    )
    return np.concatenate([np.zeros(0, np.uint64), *parts])


def _rank_parts(
    which_id: np.ndarray, origins: np.ndarray, deleted: np.ndarray, is_new: np.ndarray
) -> tuple[np.ndarray, np.ndarray]:
    """For each write: whether its part or a higher one wrote its ID before, and whether it is the highest.

    Both are False outside an import. Whatever else wrote the ID in between makes no difference.
    """
    outranked, highest = of_repeat(origins), origins > 0
    rewritten = np.flatnonzero(highest & (np.bincount(which_id)[which_id] > 1))
    if not len(rewritten):
        return outranked, highest
    rows = rewritten[np.lexsort((series_of(origins[rewritten]), which_id[rewritten]))]
    starts = (np.diff(which_id[rows], prepend=-1) != 0) | (np.diff(series_of(origins[rows]), prepend=-1) != 0)
    # These rise from each ID's series to the next, so that one running maximum serves them all.
    runs, firsts = np.cumsum(starts) - 1, np.flatnonzero(starts)
    ranks = runs * len(rows) + np.unique(part_in(origins[rows]), return_inverse=True)[1]
    outranked[rows[1:]] = (ranks + of_repeat(origins[rows]))[1:] <= np.maximum.accumulate(ranks)[:-1]
    highest[rows] = ranks == np.maximum.reduceat(ranks, firsts)[runs]

    if not of_files(origins).any():
        return outranked, highest

    # The rest ranks the parts of release 0.6.0 among other imports'. An import's highest part speaks for it.
    in_excerpt = np.zeros(len(origins), bool)
    in_excerpt[rows] = np.logical_or.reduceat(highest[rows] & of_excerpt(origins[rows]), firsts)[runs]

    def follows_later_import(among: np.ndarray) -> np.ndarray:
        latest = np.maximum.accumulate((which_id << 32) + import_in(origins) * among) - (which_id << 32)
        return of_files(origins) & (latest > import_in(origins))

    outranked |= follows_later_import(of_files(origins) & ~in_excerpt)
    corrects = follows_later_import(in_excerpt) & is_new
    outranked |= of_repeat(origins) & ~corrects
    if corrects.any():
        base = np.maximum.accumulate(np.where(corrects | (outranked & is_new), 0, np.arange(len(origins))))
        outranked |= corrects & (deleted | deleted[base] | ~of_files(origins[base]))
    return outranked, highest
