"""Segments against a dictionary: whatever is written, merged and pruned, every snapshot keeps its rows."""

from itertools import permutations

import numpy as np
import pyarrow as pa
from hypothesis import given, settings
from hypothesis import strategies as st

from medoid.rows.digest import MODULUS, checksums, total
from medoid.rows.placement import Span, hash_ids, last_writes
from medoid.rows.schema import HASH, ID, VECTOR, Schema, from_matrix, to_matrix
from medoid.storage import segment, writes
from medoid.storage.batch import read_piece, sections_for
from medoid.storage.container import Container
from medoid.storage.live import Live
from medoid.storage.part_origins import EXCERPT, OF_FILES, PART_BITS, REPEAT
from medoid.storage.sorted_rows import SortedRows
from tests.support.old_segments import old_batch, pack_as_release_3_did

SCHEMA = Schema(dim=2, id_type="string", attributes={"tag": "int64"})
IDS = st.lists(st.integers(0, 11), min_size=1, max_size=8, unique=True)
BATCH = st.tuples(
    st.sampled_from(["insert", "tagged", "delete", "import-1", "import-2", "import-3", "import-4"]),
    IDS,
    st.integers(0, 5),
)
EPOCH = st.tuples(
    st.lists(BATCH, min_size=1, max_size=5), st.booleans(), st.integers(0, 9), st.integers(0, 9)
)


def origin_of(number, part, is_of_files=False, is_excerpt=False):
    """With the flags of release 0.6.0, whose batches may still wait to be sealed."""
    return (number | (EXCERPT if is_excerpt else OF_FILES * is_of_files)) << PART_BITS | part


def origin_of_deletes(number):
    return origin_of(number | REPEAT, 0)


def origin_of_repeat(origin):
    return origin | REPEAT << PART_BITS


def keys_of(ids):
    """Three IDs share each hash."""
    names = pa.array([f"id{number}" for number in ids], pa.large_string())
    return pa.table({ID: names, HASH: pa.array([number % 4 for number in ids], pa.uint64())})


def keys(segments):
    return [each.full for each in segments]


def share_of(segments, epoch, schema, span=None):
    def odd(rows):
        return np.array([each and int(each[-1]) % 2 for each in rows[ID].to_pylist()], bool)

    share = (live := Live([SortedRows(each) for each in segments], span or Span(), epoch)).table(schema)
    assert live.where(schema, [ID], odd).table(schema) == share.filter(odd(share))
    return share


def stored(versions, ragged=True):
    file = (segment.pack_segment if ragged else pack_as_release_3_did)(segment.with_vectors(versions, SCHEMA))
    return segment.read_segment(Container.over(file.data, file.digest).sections())


def batch_of(kind, ids, value):
    rows = keys_of(ids)
    if kind != "delete":
        rows = rows.append_column(VECTOR, from_matrix(np.full((len(ids), 2), value, np.float32)))
    if kind == "tagged":
        rows = rows.append_column("tag", pa.array([value] * len(ids)))
    file = old_batch(last_writes(rows))
    return read_piece(Container.over(file.data, file.digest).sections())


@settings(derandomize=True, max_examples=400, deadline=None)
@given(st.lists(EPOCH, min_size=1, max_size=7), st.integers(0, 7), st.integers(0, 7))
def test_every_snapshot_reads_as_the_model(epochs, upgraded, imports_end):
    """Segments are in format 1 until the epoch `upgraded`. Nothing is pruned until the imports end."""
    model, snapshots, segments, value, parts = {}, {}, [], 0, set()
    checksum, highest = 0, {}
    for epoch, (batches, named, start, length) in enumerate(epochs, 1):
        pieces, replaced, before = [], {}, dict(model)
        for kind, ids, part in batches:
            value += 1
            number = int(kind[-1]) if kind.startswith("import") else 0
            series = "files" if number % 2 else number
            origin = origin_of(number, part, is_of_files=series == "files") if number else 0
            if origin in parts or (number and epoch > imports_end):
                continue
            parts |= {origin} - {0}
            pieces.append((batch_of(kind, ids, value), value, origin))
            for one in ids:
                old = model.get(one)
                if number and old:
                    replaced[number] = replaced.get(number, 0) + 1
                if kind == "delete":
                    model.pop(one, None)
                elif not number or highest.get((one, series), 0) < origin:
                    highest[one, series] = origin
                    model[one] = (value, value if kind == "tagged" else None, origin)
        if not pieces:
            continue
        applied = writes.apply(writes.label(pieces[::-1]), keys(segments), epoch)
        assert (applied.gained, applied.replaced) == (len(model) - len(before), replaced)
        assert applied.died == sum(model.get(one) != row for one, row in before.items())
        segments += [stored(applied.versions, epoch > upgraded)] if applied.versions else []
        checksum = (checksum + applied.checksum) % MODULUS
        assert checksum == total(checksums(share_of(segments, epoch, SCHEMA)))
        if named:
            snapshots[epoch] = dict(model)
        start = start % (len(segments) + 1)
        if run := segments[start : start + length]:
            prunes = not start and epoch >= imports_end
            merged = segment.merge_and_prune(run, sorted(snapshots)) if prunes else segment.merge(run)
            segments[start : start + length] = [stored(merged, epoch > upgraded)] if merged else []
        elif segments and epoch > upgraded:
            at, unfinished = length % len(segments), [1, 2, 3, 4] * (epoch < imports_end)
            left = segment.thinned(segments[at], keys(segments[at + 1 :]), sorted(snapshots), unfinished)
            segments[at : at + 1] = [stored(left)] if left else []
            assert not left or not segment.hidden_shares(keys(segments), sorted(snapshots))[at]

        changes = segment.lifetimes(keys(segments), last_writes(keys_of(range(5))))
        for at, rows in (snapshots | {epoch: model}).items():
            share = share_of(segments, at, SCHEMA)
            assert share.schema == SCHEMA.arrow()
            assert all(column.num_chunks == 1 for column in share.columns)
            ids = sorted(rows, key=lambda one: (one % 4, f"id{one}"))
            assert share[ID].to_pylist() == [f"id{one}" for one in ids]
            assert to_matrix(share[VECTOR])[:, 0].tolist() == [rows[one][0] for one in ids]
            assert share["tag"].to_pylist() == [rows[one][1] for one in ids]
            assert sum(by for when, by in changes.items() if when <= at) == sum(one < 5 for one in rows)

    if segments:
        assert len(segment.merge_and_prune(segments, [])) == len(model)


def test_a_later_import_of_files_outranks_an_unfinished_one_though_its_row_is_deleted_and_pruned():
    def written(kind, origin, epoch, older):
        return writes.apply(writes.label([(batch_of(kind, [1], 1), 1, origin)]), keys(older), epoch).versions

    later = stored(written("insert", origin_of(2, 0, is_of_files=True), 1, []))
    pruned = segment.merge_and_prune([later, stored(written("delete", 0, 2, [later]))], [], imports=[1])
    assert not written("insert", origin_of(1, 5, is_of_files=True), 3, [stored(pruned)])


def replayed(steps, seals):
    """Which of these (kind, origin) leaves its row, if an epoch ends, and is pruned, where `seals` say."""
    segments, pieces = [], []
    for value, (kind, origin) in enumerate(steps):
        pieces.append((batch_of(kind, [1], value), value, origin))
        if seals[value] or value == len(steps) - 1:
            new, pieces = writes.apply(writes.label(pieces), keys(segments), value).versions, []
            if new:
                pruned = segment.merge_and_prune([*segments, stored(new)], [], imports=[1])
                segments = [stored(pruned)] if pruned else []
    return to_matrix(share_of(segments, len(steps), SCHEMA)[VECTOR])[:, 0].tolist()


STEPS = ["insert", "delete", "excerpt", (1, 0), (1, 1), (2, 0), (3, 1), (4, 0)]


@settings(derandomize=True, max_examples=400, deadline=None)
@given(st.permutations(STEPS), st.integers(2, 8), st.lists(st.booleans(), min_size=8, max_size=8))
def test_an_excerpt_keeps_earlier_imports_out_only_once_its_row_was_changed(order, count, seals):
    steps, row, highest, excerpt = [], [], (0, 0), (0, 0)
    for value, step in enumerate(order[:count]):
        if step in ("insert", "delete"):
            steps.append((step, 0))
            row, highest = [value] * (step == "insert"), max(highest, excerpt)
        elif step == "excerpt":
            steps.append(("insert", origin_of(*(excerpt := (3, 0)), is_excerpt=True)))
            row = [value] if highest < excerpt else row
        else:
            steps.append(("insert", origin_of(*step, is_of_files=True)))
            row, highest = ([value], step) if highest < step else (row, highest)
    assert replayed(steps, seals) == row


def test_an_excerpt_that_replaces_its_own_imports_row_is_corrected_whichever_came_first():
    for origins in permutations([origin_of(2, 0, is_of_files=True), origin_of(2, 1, is_excerpt=True)]):
        steps = [("insert", origin) for origin in (*origins, origin_of(1, 1, is_of_files=True))]
        assert replayed(steps, [False] * 3) == replayed(steps, [True] * 3) == [2]


def test_an_imports_delete_keeps_earlier_imports_out_and_no_later_one():
    for number, row in (1, []), (3, [2]):
        steps = [("insert", 0), ("delete", origin_of_deletes(2)), ("insert", origin_of(number, 0, True))]
        assert replayed(steps, [False] * 3) == replayed(steps, [True] * 3) == row


def test_a_repeat_counts_only_in_place_of_an_excerpts_row():
    low, high = (origin_of(1, part, is_of_files=True) for part in range(2))
    excerpt, later = ("insert", origin_of(2, 0, is_excerpt=True)), ("insert", origin_of(3, 0, True))
    for between, repeated, row in (
        ([], high, [0]),
        ([excerpt], high, [2]),
        ([excerpt], low, [1]),
        ([("delete", 0)], high, []),
        ([excerpt, ("delete", 0)], high, []),
        ([excerpt, ("insert", 0)], high, [2]),
        ([excerpt, later], high, [2]),
    ):
        steps = [("insert", high), *between, ("insert", origin_of_repeat(repeated))]
        assert replayed(steps, [False] * 4) == replayed(steps, [True] * 4) == row


def test_one_clean_segment_is_not_copied():
    applied = writes.apply(writes.label([(batch_of("insert", range(9), 1), 1, 0)]), [], 1)
    only = stored(applied.versions)
    share = share_of([only], 1, SCHEMA)
    assert np.shares_memory(to_matrix(share[VECTOR]), to_matrix(only.full[VECTOR]))


def test_a_bulk_batch_has_a_piece_for_each_partition():
    rows = last_writes(keys_of(range(12)))
    file = old_batch(rows, np.array([0, 5, 5, 12]))
    pieces = [
        read_piece(Container.over(file.data, file.digest).sections(sections_for(p, p))) for p in range(3)
    ]
    assert pieces == [rows[:5], None, rows[5:]]


def test_the_parts_of_a_split_partition_read_and_count_only_their_own_rows():
    segments = []
    for epoch, (kind, ids) in enumerate(
        [("insert", range(60)), ("delete", range(25)), ("tagged", [3, 40])], 1
    ):
        rows = batch_of(kind, ids, epoch)
        rows = last_writes(rows.set_column(1, HASH, pa.array(hash_ids(rows[ID]))))
        segments.append(
            stored(writes.apply(writes.label([(rows, epoch, 0)]), keys(segments), epoch).versions)
        )
    for epoch in (1, 2, 3):
        parts = [share_of(segments, epoch, SCHEMA, Span.of(i, 24)) for i in range(24)]
        assert pa.concat_tables(parts) == share_of(segments, epoch, SCHEMA)


WRITES = st.lists(st.tuples(st.sampled_from(["insert", "delete"]), IDS, st.booleans()), max_size=5)


@settings(derandomize=True, max_examples=300, deadline=None)
@given(WRITES, IDS, WRITES, st.randoms())
def test_no_step_of_a_purge_changes_a_snapshot_that_stays(before, purged, after, random):
    segments, snapshots, through = [], [], len(before)
    for epoch, (kind, ids, named) in enumerate([*before, ("delete", purged, True), *after], 1):
        applied = writes.apply(writes.label([(batch_of(kind, ids, epoch), epoch, 0)]), keys(segments), epoch)
        segments += [stored(applied.versions)] if applied.versions else []
        snapshots += [epoch] * (named and random.random() < 0.8)
        if segments and random.random() < 0.3 and (merged := segment.merge_and_prune(segments, snapshots)):
            segments = [stored(merged)]
    shares = {at: share_of(segments, at, SCHEMA) for at in [*snapshots, epoch]}
    wanted = last_writes(keys_of(purged))
    names = set(wanted[ID].to_pylist())

    def old(rows):  # a vector's value is the epoch that wrote it
        return [row for row in rows.to_pylist() if row[ID] in names and 0 < row[VECTOR][0] <= through]

    changes = segment.lifetimes(keys(segments), wanted, through)
    for at, share in shares.items():
        assert sum(by for when, by in changes.items() if when <= at) == len(old(share))
    while any(left := [segment.to_purge(each, wanted, through).any() for each in keys(segments)]):
        at = left.index(True)
        rest = segment.without(segments[at], segment.to_purge(segments[at].full, wanted, through))
        segments[at : at + 1] = [stored(rest)] if rest else []
        assert all(share_of(segments, at, SCHEMA) == share for at, share in shares.items() if not old(share))
    assert not any(old(segment.with_vectors(each, SCHEMA).table()) for each in segments)
    again = {f"id{one}" for kind, ids, _ in after if kind == "insert" for one in ids}
    assert not any(names.intersection(each[ID].to_pylist()) - again for each in keys(segments))


def test_a_part_cut_out_of_a_shared_segment_has_no_byte_of_its_neighbour():
    """Arrow pads a slice with the bytes that follow it, where a purge would never look."""
    rows = batch_of("insert", [0, 1], 1)
    shared = stored(writes.apply(writes.label([(rows, 1, 0)]), [], 1).versions)
    assert b"id1" in bytes(segment.pack_segment(shared[:1]).data)
    assert b"id1" not in bytes(segment.pack_segment(segment.merge_and_prune([shared[:1]], [])).data)
