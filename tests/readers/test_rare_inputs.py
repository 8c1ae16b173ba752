"""Values and files that are seldom met are read as they were given, or refused with the cause."""

import datetime
import io
import os
import tarfile
import zipfile

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import medoid
from medoid.client import writers
from medoid.errors import BadRequest
from medoid.readers import read_ids
from medoid.rows.schema import ID, VECTOR
from medoid.rows.values import column_of
from tests.readers.saving import IDS, ROWS, X, npy, parquet, raw, read, shards, table, text

pytestmark = pytest.mark.usefixtures("in_own_folder")

HEADER = ["e0", "e1", "e2", "e3", "e4", "e5"]


def test_times_of_several_units_are_kept_or_refused():
    early, late = np.datetime64("1500-01-01"), np.datetime64("2020-01-01T00:00:00.000001000")
    times = column_of([early, None, late, np.datetime64("NaT")]).to_pylist()
    assert list(map(str, times)) == ["1500-01-01 00:00:00", "None", "2020-01-01 00:00:00.000001", "None"]
    with pytest.raises(BadRequest, match="no one unit"):
        medoid.Points(X[:2], attributes={"at": [early, late + np.timedelta64(1, "ns")]})


def test_a_results_infinities_are_read_back_from_json_as_floats():
    columns = {"score": [np.inf, -np.inf, 0.5, 2.0], "word": ["inf", "-inf", "inf", "x"]}
    picks = medoid.Points(X[:4], attributes=columns).score([0, 1, 2, 3], columns=[*columns, "vector"])
    picks.write("a.jsonl")
    assert read("a.jsonl").items() >= columns.items()


@pytest.mark.parametrize("header", [[HEADER], []])
def test_a_shard_of_empty_rows_is_refused_where_rows_are_numbered(header):
    table("d/part0.csv", [*header, [""] * 6, [""] * 6])
    table("d/part1.csv", [*header, *ROWS])
    for skip in False, True:
        with pytest.raises(BadRequest, match=r"part0\.csv has only empty rows"):
            read(skip_bad_rows=skip)


def test_the_rows_after_many_empty_ones_are_read():
    table("d/part0.csv", [[""] * 6] * 300 + ROWS[:6])
    table("d/part1.csv", ROWS[6:])
    assert read(skip_bad_rows=True)[ID] == list(range(300, 312))


def test_a_blank_line_after_a_shard_of_several_columns_is_no_row():
    table("d/part0.csv", [HEADER, *ROWS[:6], []])
    table("d/part1.csv", [HEADER, *ROWS[6:]])
    assert read()[ID] == list(range(12))


def one_column_shards():
    """The first ends in a blank line."""
    text("d/part0.csv", ["emb", *(f'"{row}"' for row in ROWS[:6]), ""])
    text("d/part1.csv", ["emb", *(f'"{row}"' for row in ROWS[6:])])


def test_a_blank_line_after_a_shard_of_one_column_is_named_where_rows_are_numbered():
    one_column_shards()
    with pytest.raises(BadRequest, match=r"part0\.csv, row 6.* blank line"):
        read()
    assert read(id_from_path="p")[VECTOR] == ROWS


@pytest.mark.xfail(strict=True, raises=BadRequest, reason="polars writes a missing vector in the same bytes")
def test_a_blank_line_after_a_shard_of_one_column_is_no_row():
    one_column_shards()
    assert read()[ID] == list(range(12))


def test_a_tab_may_follow_a_closing_quote():
    text("a.csv", ["id,emb", *(f'{n},"{row}"\t' for n, row in enumerate(ROWS))])
    assert read("a.csv")[VECTOR] == ROWS


@pytest.mark.parametrize("pattern", ["**", "**/*.parquet"])
def test_a_pattern_finds_the_members_that_tar_put_under_a_dot(pattern):
    shards("a0.parquet", "a1.parquet")
    with tarfile.open("a.tar", "w") as archive:
        archive.add("a0.parquet", "./a0.parquet")
        archive.add("a1.parquet")
    assert read(f"tar://{pattern}::{os.getcwd()}/a.tar")[ID] == IDS


@pytest.mark.parametrize("name", ["imageId", "imageID"])
def test_a_lone_column_may_be_named_like_ids_in_camel_case(name):
    parquet("a.parquet", **{name: [5, 7, 7]})
    assert read_ids("a.parquet", "int64").to_pylist() == [5, 7, 7]


def transposed(points, change):
    random = np.random.default_rng(0)
    npy("a.npy", change(random.normal(size=(points, 768)) + random.normal(size=768)).T)
    return "a.npy"


@pytest.mark.parametrize("points", [20, 63, 256])
def test_a_transposed_array_of_few_points_is_refused(points):
    with pytest.raises(BadRequest, match="is transposed"):
        read(transposed(points, np.asarray))


def test_standardised_features_are_read_however_they_are_correlated():
    path = transposed(30, lambda rows: (rows - rows.mean(1)[:, None]) / rows.std(1)[:, None])
    assert len(read(path)[ID]) == 768


@pytest.mark.xfail(strict=True, reason="counts and pooled features look just the same")
def test_a_transposed_array_with_no_negative_value_is_refused():
    with pytest.raises(BadRequest, match="is transposed"):
        read(transposed(40, np.abs))


def old_result(edit, **options):
    """As release 0.3.0 wrote it: with no digest of its picks."""
    rows = medoid.select(
        np.eye(2)[[0, 1] * 200], 350, objective="coverage", threshold=0.9, **options
    ).to_arrow()
    metadata = {key: value for key, value in rows.schema.metadata.items() if key != b"medoid.picks"}
    pq.write_table(edit(rows.replace_schema_metadata(metadata)), "a.parquet")
    return "a.parquet"


@pytest.mark.parametrize(
    ("edit", "options"),
    [
        (lambda rows: rows[:-1], {}),
        (lambda rows: pa.concat_tables([rows, rows[-1:]]), {}),
        (lambda rows: rows[:2], {"given": [0]}),
    ],
)
def test_an_old_result_that_lost_or_gained_idle_picks_is_refused(edit, options):
    assert len(medoid.Result.read(old_result(lambda rows: rows, **options)).ids) == 350
    with pytest.raises(BadRequest, match="was changed"):
        medoid.Result.read(old_result(edit, **options))


def test_an_old_result_that_was_sorted_shows_no_example_beside_a_wrong_pick():
    path = old_result(lambda rows: rows.sort_by([("id", "descending")]))
    assert b'"members":[{' in pq.read_schema(path).metadata[b"medoid.result"]
    medoid.Result.read(path).write("again.parquet")  # which gives it a digest of the wrong order
    for result in (
        *map(medoid.Result.read, [path, "again.parquet"]),
        medoid.Result.from_arrow(pq.read_table(path)),
    ):
        assert (result.examples.members, result.examples.worst) == ([], [])


def test_a_damaged_npz_is_refused_where_a_seek_turns_the_checksum_off(monkeypatch):
    """As Python does from 3.12."""
    seek = zipfile.ZipExtFile.seek

    def unchecked(member, place, whence=0):
        if place > member.tell():
            member._expected_crc = None
        return seek(member, place, whence)

    monkeypatch.setattr(zipfile.ZipExtFile, "seek", unchecked)
    rows = np.random.default_rng(0).normal(size=(5000, 6))
    np.savez(saved := io.BytesIO(), emb=rows)
    raw("a.npz", saved.getvalue().replace(rows[2500].tobytes(), rows[0].tobytes()))
    with pytest.raises(BadRequest, match="CRC"):
        read("a.npz")


def test_an_output_is_synced_whole_before_it_gets_its_name(monkeypatch):
    synced = []
    monkeypatch.setattr(
        os, "fsync", lambda file: synced.append((os.fstat(file).st_size, os.path.exists("a")))
    )
    writers.write_text("a", "12345")
    assert synced == [(5, False)]


@pytest.mark.parametrize("given", [np.asarray, list])
@pytest.mark.parametrize("unit", ["7D", "10s"])
def test_times_of_a_stepped_unit_keep_their_dates(unit, given):
    times = np.array(["2024-03-07"], "datetime64[D]").astype(f"datetime64[{unit}]")
    assert str(column_of(given(times))[0]).startswith("2024-03-07")


def test_a_list_with_two_columns_that_may_hold_the_ids_is_refused():
    points = medoid.Points(X, attributes={"user_id": list(range(12))})
    for others in {"key": [0, 1, 2]}, {"key": [0, 1, 1]}, {"image_id": [0, 1, 1], "emb": X[:3].tolist()}:
        parquet("cut.parquet", id=[11, 10, 10], **others)
        with pytest.raises(BadRequest, match="the IDs could be in 'id', '"):
            points.select(12, exclude="cut.parquet")
    for others in {"user_id": [3, 4]}, {"copy_id": [3, 4]}, {"key": ["a", "b"]}, {"key": [11, 10]}:
        parquet("list.parquet", id=[11, 10], **others)
        assert sorted(points.select(12, exclude="list.parquet").ids) == list(range(10))


def test_a_list_is_not_read_by_a_column_that_is_an_attribute_of_the_rows():
    points = medoid.Points(X, attributes={"id": list(range(12))[::-1]})
    parquet("cut.parquet", key=[0, 1], id=[11, 10])
    with pytest.raises(BadRequest, match="'id' is also an attribute"):
        points.select(12, exclude="cut.parquet")
    parquet("alone.parquet", id=[11, 10])
    with pytest.raises(BadRequest, match=r"also an attribute.* named '\$id'"):
        points.select(12, exclude="alone.parquet")
    parquet("alone.parquet", **{"$id": [0, 1]})
    points.score([0, 1], columns=["id"]).write("picks.csv")
    for path in "alone.parquet", "picks.csv":
        assert sorted(points.select(12, exclude=path).ids) == list(range(2, 12))


@pytest.mark.parametrize("key", ["", "a0,"])
def test_a_first_row_that_counts_up_to_an_infinity_is_no_header(key):
    text("a.csv", [f"{key}0,1,inf,nan", *(f"{key and f'a{n},'}0.5,1.5,2.5,{n}.5" for n in range(1, 9))])
    with pytest.raises(BadRequest):
        medoid.Points.read("a.csv")


@pytest.mark.parametrize("items", ['[{"id": 50}, {"id": 51}]', '[{"id": 50}]', "[50, 51]", '{"all": ["a"]}'])
def test_the_id_of_an_object_is_not_taken_for_the_list_that_it_holds(items):
    text("a.json", [wrapper := f'{{"id": 17, "items": {items}}}'])
    with pytest.raises(BadRequest, match=r"its ID may be that of a list in.*'items"):
        read_ids("a.json", "int64")
    for name, row in (
        ("row.jsonl", wrapper),
        ("rows.json", f"[{wrapper}]"),
        ("row.json", '{"id": 17}'),
    ):
        text(name, [row])
        assert read_ids(name, "int64").to_pylist() == [17]


@pytest.mark.parametrize("kind", [datetime.date.fromisoformat, np.datetime64, pd.Timestamp])
def test_one_date_stands_for_all_rows(kind):
    picks = medoid.Points(X, attributes={"day": kind("2020-01-02")}).select(12, columns=["day"])
    assert [str(day)[:10] for day in picks.columns["day"]] == ["2020-01-02"] * 12


def test_a_list_that_was_saved_as_a_bare_index_is_not_taken_for_an_empty_one():
    frame = pd.DataFrame(index=pd.RangeIndex(5, 8, name="id"))
    frame.to_parquet("a.parquet")
    with pytest.raises(BadRequest, match="reset_index"):
        read_ids("a.parquet", "int64")
    frame.reset_index().to_parquet("a.parquet")
    assert read_ids("a.parquet", "int64").to_pylist() == [5, 6, 7]
    frame[:0].to_parquet("a.parquet")
    assert not len(read_ids("a.parquet", "int64"))
