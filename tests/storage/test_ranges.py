"""Reading a range of a large file: no wrong byte is ever handed out, and no other is looked at."""

import os

import numpy as np
import pytest

from medoid.rows.ipc import encode_table
from medoid.rows.placement import Span
from medoid.rows.schema import HASH, ID, VECTOR, to_matrix
from medoid.storage import segment, sorted_rows
from medoid.storage.batch import kind_of, pack_ranged
from medoid.storage.container import Container, Damaged, pack
from medoid.storage.disk import Disk
from medoid.storage.live import Live
from medoid.storage.mapped import Mapped
from medoid.storage.sorted_rows import SortedRows
from tests.data.helpers import flip
from tests.support.segments import SCHEMA, SPAN, batch, segments, small_pages

__all__ = ["segments", "small_pages"]


def flagged(rows):
    return rows["flag"].fill_null(False).to_numpy()


def answers(files, hashes):
    old, new = Live(files[:1], SPAN, 1), Live(files, SPAN, 2)
    few = np.arange(0, len(old) - 10, 9)
    yield from (live.table(SCHEMA, rows=few) for live in (old, new))
    yield from (each.keys_with(hashes) for each in files)
    yield new.table(SCHEMA, ["rare", "flag"])
    yield new.where(SCHEMA, ["flag"], flagged).table(SCHEMA, ["rare"])
    yield from (live.table(SCHEMA) for live in (old, new))


def test_filtered_and_chosen_rows_agree_with_the_share(segments):
    live = Live([SortedRows(each) for each in segments], SPAN, 2)
    share, rows = live.table(SCHEMA), np.arange(0, len(live), 7)
    assert live.table(SCHEMA, [VECTOR, "rare"], rows) == share.select([VECTOR, "rare"]).take(rows)
    assert live.where(SCHEMA, ["flag"], flagged).table(SCHEMA) == share.filter(share["flag"])


@pytest.mark.parametrize("long_run", [1, 1 << 30])
@pytest.mark.parametrize("share", [0.05, 0.5, 0.95, 1])
def test_vectors_are_copied_by_rows_or_by_runs_alike(long_run, share, monkeypatch):
    monkeypatch.setattr(sorted_rows, "_LONG_RUN", long_run)
    random = np.random.default_rng(0)
    matrix, rising = random.normal(size=(500, 3)), np.flatnonzero(random.random(500) < share)
    into, places = np.zeros((600, 3)), np.flatnonzero(random.random(600) < 0.9)[: len(rising)]
    wanted = into.copy()
    wanted[places] = matrix[rising]
    sorted_rows.copy_rows(matrix, rising, into, places)
    assert np.array_equal(into, wanted)


def test_a_filter_sees_no_row_that_is_gone(segments):
    live, seen = Live([SortedRows(each) for each in segments], SPAN, 2), []
    live.where(SCHEMA, [ID, "flag"], lambda rows: seen.extend(rows[ID].to_pylist()) or flagged(rows))
    assert sorted(filter(None, seen)) == sorted(live.table(SCHEMA)[ID].to_pylist())


def test_a_filter_sees_only_nulls_of_the_rows_that_are_gone_and_cannot_pass_them(segments):
    live, seen = Live([SortedRows(each) for each in segments], SPAN, 2), []
    names = [ID, *SCHEMA.attributes]
    passed = live.where(SCHEMA, names, lambda rows: seen.extend(rows.to_pylist()) or np.ones(len(rows), bool))
    shown = [row for row in seen if set(row.values()) != {None}]
    assert passed.table(SCHEMA) == live.table(SCHEMA) and len(shown) < len(seen)
    assert sorted(shown, key=str) == sorted(live.table(SCHEMA, names).to_pylist(), key=str)


@pytest.mark.parametrize("has_digests", [True, False])
@pytest.mark.parametrize("which", [0, 1])
def test_a_flipped_bit_is_noticed_or_changes_nothing(tmp_path, segments, which, has_digests):
    sound, disk = [SortedRows(each) for each in segments], Disk(tmp_path)
    hashes = np.sort(batch([5, 77, 310, 499, 1000])[HASH].to_numpy())
    expected, file = list(answers(sound, hashes)), segment.pack_segment(segments[which])
    if not has_digests:  # as release 0.4.0 wrote it
        file = pack([encode_table(table) for table in segment.sections_of(segments[which])], 2)
    disk.write("file", 1, file.data)
    places, noticed = range(3, len(file.data), 61 if has_digests else 997), 0
    with (tmp_path / "file.1").open("r+b") as stored:
        for place in places:
            os.pwrite(stored.fileno(), bytes([file.data[place] ^ 1 << place % 8]), place)
            try:
                files = [*sound[:which], disk.rows("file", file.digest), *sound[which + 1 :]]
                for found, wanted in zip(answers(files, hashes), expected, strict=True):
                    assert found == wanted, place
            except Damaged:
                noticed += 1
            os.pwrite(stored.fileno(), file.data[place : place + 1], place)
    assert disk.damaged() == ["file"]
    assert noticed < len(places) / 2 if has_digests else noticed == len(places)


@pytest.mark.parametrize("which", [0, 1])
@pytest.mark.parametrize("step", [2, 7])
def test_checksums_of_rows_or_digests_of_pages_notice_every_flip_in_a_copied_vector(
    tmp_path, segments, which, step, monkeypatch
):
    monkeypatch.setattr(sorted_rows, "_checksums_pay", lambda *_: True)
    monkeypatch.setattr(sorted_rows, "_BLOCK", 100)
    (disk := Disk(tmp_path)).write("file", 1, (file := segment.pack_segment(segments[which])).data)
    only, vectors = (each[::step] for each in segments[which].cells(VECTOR))
    vectors, rows = to_matrix(vectors), slice(0, len(segments[which]))

    def copy():
        into = np.empty_like(vectors)
        disk.rows("file", file.digest).copy_vectors(rows, only, into, np.arange(len(only))[::-1])
        return into[::-1]

    def write(place, flipped):
        with (tmp_path / "file.1").open("r+b") as stored:
            os.pwrite(stored.fileno(), bytes([file.data[place] ^ flipped]), place)

    starts = [bytes(file.data).index(each.tobytes()) for each in vectors]
    for number, start in enumerate(starts):
        write(place := start + number % 32, 1 << number % 8)
        with pytest.raises(Damaged):
            copy()
        write(place, 0)
    if step == 7:  # the neighbours on their pages are not looked at
        write(starts[9] + 32, 1), write(starts[9] - 1, 1)
    assert np.array_equal(copy(), vectors)


def test_a_file_that_is_cut_short_under_its_mapping_does_not_end_the_process(tmp_path, segments):
    (disk := Disk(tmp_path)).write("file", 1, (file := segment.pack_segment(segments[0])).data)
    Live([stored := disk.rows("file", file.digest)], Span(), 1).table(SCHEMA)
    os.truncate(tmp_path / "file.1", 0)
    with pytest.raises(Damaged):
        stored.settle()


def test_few_rows_that_are_not_in_the_page_cache_ask_for_just_their_bytes(tmp_path, segments, monkeypatch):
    (disk := Disk(tmp_path)).write("file", 1, (file := segment.pack_segment(segments[0])).data)
    stored, asked = disk.rows("file", file.digest), []
    monkeypatch.setattr("medoid.storage.mapped._WHOLE", 0)
    monkeypatch.setattr(Mapped, "_is_cached", lambda *_: False)
    monkeypatch.setattr(Mapped, "will_read", lambda *_: None)
    monkeypatch.setattr(Mapped, "_advise", lambda _, __, start, stop: asked.append(file.data[start:stop]))
    rows = Live([stored], SPAN, 1).table(SCHEMA, rows=np.array([5, 30]))
    assert b"".join(asked) == to_matrix(rows[VECTOR]).tobytes()


def test_a_file_that_changes_while_its_rows_are_lent_is_noticed(tmp_path, segments):
    (disk := Disk(tmp_path)).write("file", 1, (file := segment.pack_segment(segments[0])).data)
    Live([stored := disk.rows("file", file.digest)], Span(), 1).table(SCHEMA)
    flip(tmp_path / "file.1")
    with pytest.raises(Damaged):
        stored.settle()


def test_the_last_release_passes_over_the_digests(segments):
    file = segment.pack_segment(segments[0])
    sections = Container.over(file.data, file.digest).sections()
    assert (len(sections), file.data[6]) == (3, 2)
    assert segment.read_segment(sections).full[ID] == segments[0].full[ID]


@pytest.mark.parametrize("kind", ["rows", "delete"])
def test_a_range_of_a_bulk_batch_keeps_its_kind(tmp_path, kind):
    rows, disk = batch(range(400), deletes=kind == "delete"), Disk(tmp_path)
    disk.write("batch", 1, (file := pack_ranged(rows, kind)).data)
    stored = disk.rows("batch", file.digest, is_batch=True)
    piece = stored.lent(stored.rows_of(SPAN)).folded()
    assert (piece, kind_of(piece)) == (SPAN.cut(rows), kind)
