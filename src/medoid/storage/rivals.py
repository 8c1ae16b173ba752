"""The IDs that both a stage and its collection have a version of. The one with the later turn wins."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from medoid.rows import ragged
from medoid.rows.placement import Span
from medoid.rows.ragged import Ragged
from medoid.rows.schema import HASH, ID
from medoid.storage.part_origins import as_part, import_in
from medoid.storage.recounting import fingerprints
from medoid.storage.segment import (
    ALL_KEYS,
    DELETED,
    EPOCH,
    ORIGIN,
    WRITTEN,
    as_tombstones,
    first_epochs,
    group_by_id,
    join,
    live_at,
    outlasts,
)
from medoid.storage.sorted_rows import SortedRows


class Rivals(NamedTuple):
    """The tables have keys, sorted by hash."""

    replaced: pa.Table
    """The collection's live rows that lose."""
    replacing: int
    """How many of those lose to a row, and not to a delete."""
    gave_way: pa.Table
    """The stage's live rows that lose."""
    later: pa.Table
    """The collection's newest versions that win, and so must be written again after the stage's."""
    met: list[bytes]
    """For each staged segment, the fingerprints of its IDs that the collection has a version of."""


def find_rivals(
    own: Sequence[SortedRows], staged: Sequence[SortedRows], span: Span, turn: int, ahead: Sequence[int] = ()
) -> Rivals | None:
    """Each list has a tablet's segments, oldest first. The rows of the turns `ahead` win in any case."""
    hashes = np.sort(np.concatenate([_hashes(each, each.rows_of(span)) for each in staged]))
    if not len(old := join([each.keys_with(hashes) for each in own])):
        return None
    shared = np.unique(old[HASH].to_numpy())
    new = [each.keys_with(shared) for each in staged]
    both = join([each.select(ALL_KEYS) for each in (old, *new)])
    order, followed = group_by_id(both)
    last_old = np.flatnonzero((order < len(old)) & followed & np.roll(order >= len(old), -1))
    ends = np.flatnonzero(~followed)
    olds, news = order[last_old], order[ends[ends.searchsorted(last_old)]]
    origins, is_row = both[ORIGIN].to_numpy()[olds], ~both[DELETED].to_numpy()
    is_later = outlasts(origins, turn) | are_from(origins, ahead)
    return Rivals(
        both.take(olds[~is_later & is_row[olds]]),
        int(np.count_nonzero(~is_later & is_row[olds] & is_row[news])),
        both.take(news[is_later & is_row[news]]),
        both.take(olds[is_later]),
        [fingerprints(each[HASH].to_numpy()) for each in new],
    )


def find_ended(
    own: Sequence[SortedRows], staged: Sequence[SortedRows], span: Span, turns: Sequence[int]
) -> pa.Table:
    """The keys of the live rows that the imports of those turns wrote, and whose IDs the stage lacks."""
    keys = [_keys(each, span) for each in (*own, *staged)]
    order, followed = group_by_id(both := join(keys))
    newest = order[~followed]
    newest = newest[newest < sum(map(len, keys[: len(own)]))]
    is_theirs = are_from(both[ORIGIN].to_numpy()[newest], turns)
    return both.take(newest[is_theirs & ~both[DELETED].to_numpy()[newest]])


def are_from(origins: np.ndarray, turns: Sequence[int]) -> np.ndarray:
    """Whether the imports of those turns wrote them."""
    return np.isin(import_in(as_part(origins)), turns)


def find_standing(staged: Sequence[SortedRows], span: Span, rivals: Rivals | None) -> pa.Table:
    """The keys of the stage's live rows that do not give way."""
    keys = join([_keys(each, span) for each in staged])
    rows = keys.take(live_at(keys, np.iinfo(np.uint32).max))
    return (
        rows.filter(pc.invert(pc.is_in(rows[ID], rivals.gave_way[ID].combine_chunks()))) if rivals else rows
    )


def tombstones_of(ended: pa.Table, epoch: int) -> Ragged:
    """They keep their rows' origins, and so keep out just the imports that those rows did."""
    tombstones = as_tombstones(Ragged(ended), np.ones(len(ended), bool))
    return tombstones.with_column(EPOCH, np.full(len(ended), epoch, np.uint32))


def patch_of(own: Sequence[SortedRows], span: Span, later: pa.Table, epoch: int) -> Ragged:
    """A copy of the `later` versions, in that epoch. They keep their origins, and note their first epochs."""
    found = []
    for each in own:
        rows = each.rows_of(span)
        if len(places := np.flatnonzero(np.isin(_hashes(each, rows), later[HASH].to_numpy()))):
            found.append(each.copied(rows, None, places))
    versions = ragged.join(found)
    order, followed = group_by_id(versions.full)
    is_wanted = pc.is_in(versions.full[ID], later[ID].combine_chunks()).to_numpy()
    newest = versions.gather(order[~followed & is_wanted[order]])
    written, newest = first_epochs(newest), newest.select([name for name in newest.names if name != WRITTEN])
    return newest.with_column(EPOCH, np.full(len(newest), epoch, np.uint32)).with_column(WRITTEN, written)


def _keys(segment: SortedRows, span: Span) -> pa.Table:
    return segment.lent(segment.rows_of(span), ALL_KEYS).full.select(ALL_KEYS)


def _hashes(segment: SortedRows, rows: slice) -> np.ndarray:
    return segment.lent(rows, [HASH]).full[HASH].to_numpy()
