"""An annotation's files are found, read and checked as those of rows are."""

import json
import os

import numpy as np
import pytest

from medoid.errors import BadRequest
from medoid.readers import ReadOptions, open_source
from medoid.rows.schema import ID, Schema
from tests.readers.saving import IDS, NAMES, arrow, jsonl, npy, parquet, raw, table, text

pytestmark = pytest.mark.usefixtures("in_own_folder")

SCORES = [n / 4 for n in range(12)]
RIGHT = {ID: IDS, "score": SCORES}


def entries(path="d", id_type="int64", **options):
    source = open_source(path, ReadOptions(**options), Schema(dim=0, id_type=id_type))
    return source.read_all()[0].to_pydict()


def save(path, ids=IDS, **columns):
    columns = {"id": ids} | (columns or {"score": [SCORES[IDS.index(each)] for each in ids]})
    rows = [dict(zip(columns, row, strict=True)) for row in zip(*columns.values(), strict=True)]
    if path.endswith(".csv"):
        table(path, [list(columns), *(row.values() for row in rows)])
    elif ".json" in path:
        jsonl(path, *(rows if path.endswith("l") else [rows]))
    else:
        (arrow if path.endswith(".arrow") else parquet)(path, **columns)


ENDINGS = ["parquet", "arrow", "csv", "jsonl", "json"]


@pytest.mark.parametrize("ending", ENDINGS)
def test_what_cannot_hold_entries_is_named_as_left_out(ending, caplog):
    save(f"d/books.{ending}", IDS[:5])
    save(f"d/web.{ending}", IDS[5:])
    text("d/x.txt", IDS[:3])
    text("d/README.txt", ["The id and the score of each picture.", "Mean 0.5", "Most 2.75"])
    table("d/x.csv", [["id"], IDS[:1]])
    parquet("d/x.parquet", id=IDS)
    jsonl("d/x.json", IDS[:3])
    jsonl("d/config.json", {"score": "clip", "size": [224, 224]})
    jsonl("d/run.json", {"id": IDS[0], "model": "clip"})
    npy("d/x.npy", np.eye(3))
    assert entries() == RIGHT
    assert "reading 12 entries from 2 files" in caplog.text and "IDs: 'id'" in caplog.text
    assert caplog.text.partition("left out: ")[2].count("'d/") == 8
    for path in "d/x.txt", "d/x.csv", "d/x.parquet", "d/x.json", "d/x.npy":
        with pytest.raises(BadRequest, match=path):
            entries([f"d/web.{ending}", path])


@pytest.mark.parametrize("ending", ENDINGS)
@pytest.mark.parametrize("paths", ["d", "d/*", "d/a.{0} d/b.{0}", "d/b.{0} d/a.{0}"])
def test_no_file_erases_a_column_that_it_lacks(ending, paths):
    paths = paths.format(ending).split()
    save(f"d/a.{ending}")
    save(f"d/b.{ending}", [1, IDS[3]], unsafe=[True, False])
    with pytest.raises(BadRequest, match=r"lacks '(score|unsafe)', which would be erased"):
        entries(paths)
    assert len(entries(paths, as_given=True)[ID]) == 14
    save(f"d/b.{ending}", [1, 2], unsafe=[True, False])
    assert sorted(entries(paths)[ID]) == [1, 2, *IDS]


def test_a_file_with_no_column_that_is_kept_writes_no_empty_entries():
    save("d/a.parquet")
    save("d/rows.parquet", [1, 2], emb=[[0.5], [1.5]])
    assert entries() == RIGHT
    save("d/b.parquet", [1, 2], unsafe=[True, False])
    with pytest.raises(BadRequest, match=r"b\.parquet has no column of values"):
        entries(attributes=["score"])


def test_a_later_file_may_correct_entries_and_bring_more_columns():
    save("d/a.parquet")
    save("d/b.parquet", IDS[3:4], score=[9.0], why=["typo"])
    assert entries() == {ID: [*IDS, IDS[3]], "score": [*SCORES, 9], "why": [None] * 12 + ["typo"]}


def test_ids_that_do_not_tell_the_entries_apart_are_refused():
    save("d/part-0.parquet")
    save("d/part-1.parquet")
    assert entries()["score"] == SCORES * 2
    save("d/part-1.parquet", score=SCORES[::-1])
    with pytest.raises(BadRequest, match=r"part-0\.parquet would lose 100% .* other values"):
        entries()


@pytest.mark.parametrize(
    ("names", "cause"),
    [
        ("x-0-of-2.parquet x-1-of-2.parquet x-0-of-1.parquet", "more than once"),
        ("a.parquet b.parquet.tmp", "b.parquet.tmp may hold rows"),
        ("x-0-of-3.parquet x-2-of-3.parquet", "only 2 of the 3"),
        ("a.parquet a_old.parquet", "more than one set of values"),
    ],
)
def test_the_rules_for_a_folder_hold(names, cause):
    for name in names.split():
        save(f"d/{name}")
    with pytest.raises(BadRequest, match=cause):
        entries()


@pytest.mark.parametrize("names", ["test.csv train.csv", "test/a.parquet train/a.parquet"])
def test_the_splits_of_a_folder_annotate_their_own_rows(names):
    first, second = names.split()
    save(f"d/{first}", IDS[:6])
    save(f"d/{second}", IDS[6:])
    assert entries() == RIGHT
    save(f"d/{second}", IDS[:6], score=SCORES[6:])
    with pytest.raises(BadRequest, match=r"more than one set|would lose"):
        entries()


def test_a_shard_that_cannot_be_read_is_not_left_out():
    save("d/books.json")
    whole = json.dumps({"id": IDS, "score": SCORES}).encode()
    for name, content in ("web.json", whole[:-9]), ("web.json", whole[:9]), ("web.txt", b"id,score\n1,2\n"):
        raw(f"d/{name}", content)
        with pytest.raises(BadRequest, match=name):
            entries()
        os.remove(f"d/{name}")
    save("e/books.parquet")
    parquet("e/web.parquet", key=[1], score=[0.5])
    with pytest.raises(BadRequest, match=r"web\.parquet has no ID column"):
        entries("e")


def test_files_that_a_shell_names_are_checked_too():
    paths = ["d/x-0-of-3.parquet", "d/x-2-of-3.parquet"]
    save(paths[0], IDS[:6])
    save(paths[1], IDS[6:])
    with pytest.raises(BadRequest, match="only 2 of the 3"):
        entries(paths)
    assert entries(paths, is_share=True) == RIGHT
    os.mkfifo("pipe")
    with pytest.raises(BadRequest, match="is a pipe"):
        entries([paths[0], "pipe"])
    os.mkdir("d/_delta_log")
    with pytest.raises(BadRequest, match="table of Delta"):
        entries(paths[0])


def test_folders_may_hold_the_only_values():
    parquet("d/label=cat/part-0.parquet", id=IDS[:6])
    parquet("d/label=dog/part-0.parquet", id=IDS[6:])
    assert entries() == {ID: IDS, "label": ["cat"] * 6 + ["dog"] * 6}


@pytest.mark.parametrize(("last", "cause"), [("1.23457E+18", "rounded IDs"), ("Total", "the last row")])
def test_what_a_spreadsheet_has_left_is_refused(last, cause):
    save("a.csv", [*NAMES[:11], last], score=SCORES)
    with pytest.raises(BadRequest, match=cause):
        entries("a.csv", "string")


def test_ids_that_were_cut_out_of_a_result_lose_their_escapes():
    save("a.csv", ["'-v1", "v2", "''=v3"], note=["'-", "a", "b"])
    assert entries("a.csv", "string") == {ID: ["-v1", "v2", "'=v3"], "note": ["'-", "a", "b"]}


def test_the_headers_of_joined_files_are_no_entries():
    rows = list(zip(NAMES, SCORES, strict=True))
    table("a.csv", [["id", "score"], *rows[:6], ["id", "score"], *rows[6:]])
    assert entries("a.csv", "string") == {ID: NAMES, "score": SCORES}


@pytest.mark.parametrize(("path", "line"), [("a.csv", "1,2,3"), ("a.jsonl", '{"id": 1, "sc')])
def test_a_bad_line_is_a_bad_row(path, line):
    save(path)
    with open(path, "a") as file:
        file.write(line)
    with pytest.raises(BadRequest, match=r"row 12: .*(3 cells|not JSON)"):
        entries(path)
    assert entries(path, skip_bad_rows=True) == RIGHT
