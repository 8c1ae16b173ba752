"""A segment file: versions of one tablet's rows, from a run of epochs, sorted by (HASH, ID, EPOCH).

Each version says in which epoch it was written, so one set of segments serves every snapshot. The keys are a
section of their own, because a seal needs nothing else of the older segments. Of one ID's versions from one
epoch, the last counts.
"""

from collections.abc import Sequence

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from medoid.rows import ragged
from medoid.rows.annotating import epochs_of, is_among
from medoid.rows.digest import Tally
from medoid.rows.ipc import decode_table, encode_parts
from medoid.rows.placement import Span
from medoid.rows.ragged import Cells, Ragged
from medoid.rows.schema import HASH, ID, VECTOR, Schema
from medoid.storage.container import Packed, pack_parts
from medoid.storage.pages import with_digests
from medoid.storage.part_origins import as_part, import_in, of_files

EPOCH = "$epoch"
ORIGIN = "$origin"
"""The turn in which the version was written, and its part."""
STAGED = 1 << 31
"""A stage counts its epochs from here, so its files never pass for the collection's own."""
DELETED = "$deleted"
"""The version is a tombstone: it has no vector and no attributes. Format 1 pads it with zeros."""
CHECKSUM = "$checksum"
"""The version's part in the digest of a snapshot that holds it; 0 for a tombstone."""
KEYS = [ID, HASH, EPOCH, ORIGIN, DELETED, CHECKSUM]
WIDTH = "$width"
"""About the bytes that the version takes, for quotas. It follows the keys, since release 0.4.0."""
ALL_KEYS = [*KEYS, WIDTH]
WRITTEN = "$written"
"""In a copy that a commit has made of a version, the original's epoch. Only segments with copies have it."""
_THROUGH = "$through"
KEYS_SECTION = 0
_KEY_BYTES = 32  # of all keys but the ID, with the width
_PLACE_BYTES = 4  # for a cell of a sparse column, which any may become


def pack_segment(versions: Ragged) -> Packed:
    versions = as_stored(versions)
    sections = [encode_parts(table.combine_chunks()) for table in sections_of(versions)]
    return pack_parts(with_digests(sections), format_of(versions))


def as_stored(versions: Ragged) -> Ragged:
    stored = versions.select([name for name in versions.names if name not in (WIDTH, WRITTEN)])
    stored = _without_padding(stored).tidy()
    stored = stored.with_column(WIDTH, widths(stored))
    if WRITTEN in versions.names and len((copies := versions.cells(WRITTEN)).places):
        return Ragged(stored.full.append_column(WRITTEN, copies.spread(len(stored))), stored.sparse)
    return stored


def first_epochs(versions: Ragged) -> np.ndarray:
    """Those in which users wrote them."""
    epochs = versions.full[EPOCH].to_numpy().copy()
    if WRITTEN in versions.names:
        places, values = versions.cells(WRITTEN)
        epochs[places] = values.to_numpy()
    return epochs


def widths(versions: Ragged) -> np.ndarray:
    """They depend on a version's cells alone, so that it takes away what it added, however it is stored."""
    total = np.full(len(versions), _KEY_BYTES, np.uint32)
    for name in set(versions.names).difference(KEYS[1:], [WIDTH, WRITTEN]):
        places, values = versions.sparse.get(name) or (slice(None), versions.full[name])
        kind, size = values.type, _PLACE_BYTES * (name != ID)
        if pa.types.is_fixed_size_list(kind):
            size += kind.list_size * kind.value_type.byte_width
        elif pa.types.is_large_string(kind):
            size += 8 + pc.binary_length(values).fill_null(0).to_numpy()
        elif not pa.types.is_null(kind):
            size += kind.bit_width // 8
        total[places] += (size * values.is_valid().to_numpy()).astype(np.uint32)
    return total


def least_bytes(width: int, rows: int, schema: Schema) -> int:
    """What rows of that total width take if no attribute is sparse. A boolean then takes next to nothing."""
    return max(width - _PLACE_BYTES * rows * len(schema.attributes), 0)


def with_widths(keys: pa.Table, size: int) -> pa.Table:
    """The keys of a file of `size` bytes. If it has no widths, its versions count as equally wide."""
    if WIDTH in keys.column_names:
        return keys
    return keys.append_column(WIDTH, pa.array(np.full(len(keys), size // len(keys), np.uint32)))


def _keys_in(table: pa.Table) -> list[str]:
    return ALL_KEYS if WIDTH in table.column_names else KEYS


def sections_of(stored: Ragged) -> list[pa.Table]:
    keys = _keys_in(stored.full) + [WRITTEN] * (WRITTEN in stored.names)
    return [stored.full.select(keys), Ragged(stored.full.drop_columns(keys), stored.sparse).folded()]


def format_of(stored: Ragged) -> int:
    return 4 if WRITTEN in stored.names else 2 if is_ragged(stored) else 1


def is_ragged(versions: Ragged) -> bool:
    return bool(versions.sparse) or VECTOR not in versions.names


def with_vectors(versions: Ragged, schema: Schema) -> Ragged:
    """So that even a segment of tombstones alone has the column."""
    if VECTOR in versions.names or not schema.dim:
        return versions
    none = Cells(np.zeros(0, np.int32), pa.chunked_array([], schema.arrow().field(VECTOR).type))
    return Ragged(versions.full, versions.sparse | {VECTOR: none})


def _without_padding(versions: Ragged) -> Ragged:
    deleted = versions.full[DELETED].to_numpy()
    if VECTOR not in versions.names or not deleted.any():
        return versions
    places, vectors = versions.cells(VECTOR)
    if not (real := ~deleted[places]).all():
        places, vectors = places[real], vectors.filter(real)
    others = versions.select([name for name in versions.names if name != VECTOR])
    return Ragged(others.full, others.sparse | {VECTOR: Cells(places, vectors)})


def read_segment(sections: Sequence[memoryview]) -> Ragged:
    keys, values = decode_table(sections[0]), Ragged.unfolded(decode_table(sections[1]))
    columns, names = keys.columns + values.full.columns, keys.column_names + values.full.column_names
    return Ragged(pa.Table.from_arrays(columns, names), values.sparse)


def join(keys: Sequence[pa.Table]) -> pa.Table:
    """The keys end to end, without a copy."""
    return keys[0] if len(keys) == 1 else pa.concat_tables(keys, promote_options="default")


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


def merge(segments: Sequence[Ragged]) -> Ragged:
    """Consecutive segments, oldest first, as one. It is a copy, with no byte of what they were cut from."""
    versions = ragged.join(segments)
    return versions.gather(group_by_id(versions.full)[0])


def merge_and_prune(segments: Sequence[Ragged], epochs: Sequence[int], imports: Sequence[int] = ()) -> Ragged:
    """A tablet's oldest segments as one, less the versions that nobody can see.

    A version stays if it is the newest, or if it was at one of the sorted `epochs`. A tombstone must also
    hide a row, or keep one of the unfinished `imports` out. Their parts leave one to outrank lower parts.
    """
    joined = ragged.join(segments)
    versions = joined.full
    order, followed = group_by_id(versions)
    seen = _seen(versions, order, followed, epochs)
    owner = (np.cumsum(~followed) - ~followed)[seen]
    everything, order = order, order[seen]
    deleted = versions[DELETED].to_numpy()[order]
    hides_a_row = np.append(False, (owner[1:] == owner[:-1]) & ~deleted[:-1])[: len(order)]
    keeps_out = ~followed[seen] & outlasts(versions[ORIGIN].to_numpy()[order], min(imports, default=0))
    return _with_ranks(joined, order[~deleted | hides_a_row | keeps_out], everything, imports)


def outlasts(origins: np.ndarray, turn: int) -> np.ndarray:
    """Whether each wins over the import of that turn. 0 stands for no import."""
    return (import_in(origins) >= turn) & (turn > 0)


def thinned(
    versions: Ragged, later: Sequence[pa.Table], epochs: Sequence[int], imports: Sequence[int] = ()
) -> Ragged:
    """Any one segment, pruned by the keys of the `later` ones. Tombstones may hide older rows, and stay."""
    hidden = _hidden([versions.full, *later], epochs)[0]
    return _with_ranks(versions, np.flatnonzero(~hidden), np.arange(len(versions)), imports)


def hidden_shares(keys: Sequence[pa.Table], epochs: Sequence[int]) -> list[float]:
    """About the share of each segment's bytes that `thinned` drops."""
    return [
        float(np.average(hidden, weights=with_widths(own, len(own))[WIDTH].to_numpy())) if len(own) else 1.0
        for own, hidden in zip(keys, _hidden(keys, epochs), strict=True)
    ]


def _hidden(keys: Sequence[pa.Table], epochs: Sequence[int]) -> list[np.ndarray]:
    """For each segment, which of its versions are rows that nobody can see."""
    order, followed = group_by_id(versions := join([own.select(KEYS) for own in keys]))
    hidden = ~versions[DELETED].to_numpy()
    hidden[order[_seen(versions, order, followed, epochs)]] = False
    return np.split(hidden, np.cumsum([len(own) for own in keys])[:-1])


def _seen(versions: pa.Table, order: np.ndarray, followed: np.ndarray, epochs: Sequence[int]) -> np.ndarray:
    first_seen = np.searchsorted(epochs, versions[EPOCH].to_numpy()[order])
    return ~followed | (first_seen != np.roll(first_seen, -1))


def _with_ranks(joined: Ragged, kept: np.ndarray, everything: np.ndarray, imports: Sequence[int]) -> Ragged:
    """The `kept` versions, and the tombstones that others leave, in the order of `everything`."""
    origins = as_part(joined.full[ORIGIN].to_numpy())
    ranks = np.isin(import_in(origins), imports) | of_files(origins) & outlasts(
        origins, min(imports, default=0)
    )
    ranks[kept] = False
    return _with_tombstones(joined, kept, np.flatnonzero(ranks), everything)


def as_tombstones(versions: Ragged, chosen: np.ndarray) -> Ragged:
    """A copy, in which only their keys are left of the chosen ones."""
    return _with_tombstones(versions, np.flatnonzero(~chosen), np.flatnonzero(chosen), np.arange(len(chosen)))


def _with_tombstones(joined: Ragged, kept: np.ndarray, traces: np.ndarray, everything: np.ndarray) -> Ragged:
    if not len(traces):
        return joined.gather(kept)
    versions = joined.full
    tombstones = (
        Ragged(versions.select(_keys_in(versions)).take(traces))
        .with_column(DELETED, np.ones(len(traces), bool))
        .with_column(CHECKSUM, np.zeros(len(traces), np.uint64))
    )
    sources = np.full(len(joined), -1)
    sources[kept], sources[traces] = kept, len(joined) + np.arange(len(traces))
    sources = sources[everything]
    return ragged.join([joined, tombstones]).gather(sources[sources >= 0])


def versions_with(segments: Sequence[pa.Table], sorted_hashes: np.ndarray) -> list[pa.Table]:
    """The keys of each segment's versions that have one of the hashes, for those segments that have any."""
    found = []
    for keys in segments:
        hashes = keys[HASH].to_numpy()
        starts, stops = hashes.searchsorted(sorted_hashes), hashes.searchsorted(sorted_hashes, "right")
        if len(places := places_with(starts, stops)):
            found.append(keys.select(_keys_in(keys)).take(places))
    return found


def places_with(starts: np.ndarray, stops: np.ndarray) -> np.ndarray:
    """All that are in the rising ranges, once. Two ranges are the same or apart."""
    starts, stops = starts[stops > starts], stops[stops > starts]
    is_new = np.diff(starts, prepend=-1) > 0
    starts, stops = starts[is_new], stops[is_new]
    counts = stops - starts
    return np.repeat(stops - np.cumsum(counts), counts) + np.arange(counts.sum())


def lifetimes(segments: Sequence[pa.Table], wanted: pa.Table, through: float = np.inf) -> dict[int, int]:
    """By how much each epoch changed the number of live rows among the wanted, sorted (HASH, ID).

    Only rows that were written `through` that epoch count.
    """
    if not (found := versions_with(segments, wanted[HASH].to_numpy())):
        return {}
    versions = join(found)
    versions = versions.filter(pc.is_in(versions[ID], wanted[ID].combine_chunks()))
    return lifetimes_of(versions, versions[EPOCH].to_numpy() <= _throughs(versions, wanted, through))


def lifetimes_of(versions: pa.Table, are_counted: np.ndarray) -> dict[int, int]:
    order, followed = group_by_id(versions)
    live = (~versions[DELETED].to_numpy() & are_counted)[order]
    change = live.astype(np.int64) - np.roll(live & followed, 1)
    epochs, which = np.unique(versions[EPOCH].to_numpy()[order], return_inverse=True)
    return dict(zip(epochs.tolist(), np.bincount(which, change).astype(np.int64).tolist(), strict=True))


def live_at(versions: pa.Table, epoch: int) -> np.ndarray:
    """The places of the versions that were live at `epoch`, in the order of (HASH, ID)."""
    hashes = versions[HASH].to_numpy()
    if (hashes[1:] > hashes[:-1]).all():  # in order, and one version of each row: most compacted partitions
        return np.flatnonzero((versions[EPOCH].to_numpy() <= epoch) & ~versions[DELETED].to_numpy())
    order, followed = group_by_id(versions)
    written = versions[EPOCH].to_numpy()[order] <= epoch
    return order[written & ~(followed & np.roll(written, -1)) & ~versions[DELETED].to_numpy()[order]]


def last_epochs(versions: Sequence[pa.Table]) -> pa.Table:
    """Each ID of the tables, with the latest of its epochs."""
    found = pa.concat_tables(versions).group_by(ID, use_threads=False).aggregate([(EPOCH, "max")])
    return pa.table({ID: found[ID], EPOCH: found[f"{EPOCH}_max"]})


def made_from(keys: Sequence[pa.Table], span: Span, prefix: str, names: Sequence[str]) -> list[str]:
    """The names that the span's live IDs PREFIX/NAME/ROW have. The empty name stands for any."""
    start = prefix + "/"
    versions = join([own.filter(pc.starts_with(own[ID], start)) for own in map(span.cut, keys)])
    ends = pc.utf8_slice_codeunits(versions[ID].take(live_at(versions, np.iinfo(np.uint32).max)), len(start))
    found = pc.struct_field(
        pc.extract_regex(ends, r"^(?P<name>[^/]+)/(?:0|[1-9][0-9]*)$"), "name"
    ).drop_null()
    is_there = pc.is_in(pa.array(names, found.type), found.unique()).to_pylist()
    return [name for name, there in zip(names, is_there, strict=True) if there or (len(found) and not name)]


def join_purges(purges: Sequence[tuple[pa.Table, int]]) -> pa.Table:
    """Their sorted (HASH, ID) as one, in which each ID has the latest epoch through which any erases it."""
    tables = (ids.append_column(_THROUGH, pa.array(np.full(len(ids), through))) for ids, through in purges)
    found = pa.concat_tables(tables).group_by([ID, HASH], use_threads=False).aggregate([(_THROUGH, "max")])
    found = found.rename_columns({f"{_THROUGH}_max": _THROUGH})
    return found.sort_by([(HASH, "ascending"), (ID, "ascending")]).combine_chunks()


def _throughs(versions: pa.Table, wanted: pa.Table, through: float) -> np.ndarray | float:
    """For each version of a wanted ID. After `join_purges` each has its own, in place of `through`."""
    if _THROUGH not in wanted.column_names:
        return through
    places = pc.index_in(versions[ID], wanted[ID].combine_chunks())
    return wanted[_THROUGH].take(places).fill_null(0).to_numpy()


def to_purge(versions: pa.Table, wanted: pa.Table, through: int) -> np.ndarray:
    """What a purge erases: the wanted IDs' versions up to the epoch `through`, and the next's tombstones."""
    hidden_since = versions[EPOCH].to_numpy().astype(np.int64) - versions[DELETED].to_numpy()
    are_wanted = pc.is_in(versions[ID], wanted[ID].combine_chunks()).to_numpy()
    return are_wanted & (hidden_since <= _throughs(versions, wanted, through))


def naming(versions: Ragged, columns: Sequence[str], wanted: pa.Table, through: float) -> np.ndarray:
    """What a purge by value erases: the versions up to `through` with a wanted ID in one of the columns."""
    by_through = {through: wanted[ID]}
    if _THROUGH in wanted.column_names:
        own = wanted[_THROUGH].to_numpy()
        by_through = {each: wanted[ID].filter(own == each) for each in np.unique(own)}
    found, epochs = np.zeros(len(versions), bool), versions.full[EPOCH].to_numpy().astype(np.int64)
    for name, since, until in (each for each in map(epochs_of, columns) if each[0] in versions.names):
        places, values = versions.cells(name)
        is_linked = (since <= epochs[places]) & (epochs[places] < until)
        for last, ids in by_through.items():
            found[places] |= is_among(values, ids).to_numpy() & is_linked & (epochs[places] <= last)
    return found


def live_purged(segments: Sequence[pa.Table], wanted: pa.Table, through: int, span: Span) -> Tally:
    """The versions that a purge erases and that are live: in a backup, which lacks its delete."""
    versions = join(versions_with(segments, wanted[HASH].to_numpy()) or [segments[0][:0]])
    live = versions.take(live_at(versions, np.iinfo(np.uint32).max))
    live = live.filter(to_purge(live, wanted, through))
    return Tally.of(span, live[HASH].to_numpy(), live[CHECKSUM].to_numpy())


def without(versions: Ragged, purged: np.ndarray) -> Ragged:
    """A copy, so that no byte of those versions stays behind in a buffer."""
    return versions.gather(np.flatnonzero(~purged))
