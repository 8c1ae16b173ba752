"""A list gives all the IDs that its file means and no others, or is refused."""

import os

import pytest

import medoid
from medoid.errors import BadRequest
from medoid.readers import read_ids
from tests.client.helpers import cli
from tests.readers.saving import IDS, NAMES, ROWS, X, jsonl, parquet, table, text

pytestmark = pytest.mark.usefixtures("in_own_folder")

KEPT = [n % 3 > 0 for n in range(12)]


def ids(path="d", id_type="int64"):
    return read_ids(path, id_type).to_pylist()


@pytest.mark.parametrize("name", ["kept", "unique.kept"])
def test_verdicts_of_both_kinds_are_refused_however_they_are_saved(name):
    parquet("one.parquet", id=IDS, **{name: KEPT})
    table("one.csv", [["id", name], *zip(IDS, KEPT, strict=True)])
    for number, is_kept in enumerate([False, True]):
        parquet(f"shards/{number}.parquet", id=IDS[number::2], **{name: [is_kept] * 6})
        parquet(f"folders/{name}={is_kept}/0.parquet", id=IDS[number::2])
    for path in "one.parquet", "one.csv", "shards", "folders", "folders/*/*":
        with pytest.raises(BadRequest, match="both the rows that a job kept"):
            ids(path)
    assert ids("shards/0.parquet") == ids(f"folders/{name}=False") == IDS[::2]
    parquet("rest.parquet", id=IDS, **{name: [False, None] * 6})
    assert ids("rest.parquet") == IDS


@pytest.mark.parametrize("path", ["a.parquet", "a.csv", "a.jsonl"])
def test_picks_may_show_their_earlier_verdicts(path):
    verdicts = {"kept": KEPT, "representative": IDS}
    (picks := medoid.select(X, 10, attributes=verdicts, columns=list(verdicts))).write(path)
    assert ids(path) == picks.ids


@pytest.mark.parametrize(
    "others",
    [
        {"images": [{"id": 50}, {"id": 51}]},
        {"images": [{"id": 50}]},
        {"set": {"images": [{"id": 50}, {"id": 51}]}},
        {"image_ids": ["50"]},
        {"images": [50, 51]},
    ],
)
def test_boxes_are_not_taken_for_their_pictures(others):
    boxes = [{"id": n, "image_id": 50, "bbox": [1.5, 2.5, 3.0, 4.0]} for n in (1, 2)]
    jsonl("a.json", others | {"annotations": boxes})
    with pytest.raises(BadRequest, match=r"several lists, .*'annotations'"):
        ids("a.json")


def test_a_table_that_is_split_by_its_ids_gives_no_other_column():
    parquet("d/id=7/0.parquet", group_id=[3])
    with pytest.raises(BadRequest, match="its folder's 'id'"):
        ids()


def test_a_document_may_describe_its_one_list():
    about = {"schema": {"fields": [{"name": "id"}, {"name": "a"}], "primaryKey": ["id"]}, "classes": ["cat"]}
    jsonl("a.json", about | {"data": [{"id": each} for each in IDS]})
    assert ids("a.json") == IDS


@pytest.mark.parametrize("gap", ",;|")
@pytest.mark.parametrize("columns", ["id caption score", "id caption", "caption id", "title caption id"])
@pytest.mark.parametrize("end", [4, 11])
def test_a_stray_quote_hides_no_row(gap, columns, end):
    captions, names = {3: '"Best day ever', end: 'a record of 12"'}, columns.split()
    rows = [
        {"id": name, "caption": captions.get(n, "a photo"), "score": str(n / 2), "title": f"day {n}"}
        for n, name in enumerate(NAMES)
    ]
    text("a.csv", [gap.join(names), *(gap.join(row[name] for name in names) for row in rows)])
    with pytest.raises(BadRequest, match="a quote closes"):
        ids("a.csv", "string")
    rows[5]["caption"], rows[6]["caption"] = f"Well{gap} yes{gap}\nno{gap} never", f"Sale\n1{gap}000 items"
    rows[7]["caption"] = f"one{gap} two"
    quoted = [
        {name: f'"{row[name]}"' if gap in row[name] else row[name].strip('"') for name in names}
        for row in rows
    ]
    text("a.csv", [gap.join(names), *(gap.join(row.values()) for row in quoted)])
    assert ids("a.csv", "string") == NAMES


def test_a_table_under_the_name_of_a_text_is_refused():
    parquet("a.parquet", id=NAMES, emb=ROWS, lang=["en"] * 12)
    printed = cli("select", "--from", "a.parquet", "-k", 3, "--columns", "lang").out
    for content in printed, "id,lang\na,en", ",id\n0,a", "lang\tid\tn\nen\ta\t1", '"id"\n"a"':
        text("a.txt", [content])
        with pytest.raises(BadRequest, match=r"must end in \.csv"):
            ids("a.txt", "string")
    text("a.txt", lines := ["id", "Smith,J", "id,lang"])
    assert ids("a.txt", "string") == lines


def test_a_folder_of_lists_has_no_unread_or_stale_shard():
    parquet("d/x-0-of-1.parquet", id=IDS[:6])
    parquet("d/b.parquet.tmp", id=IDS[6:])
    with pytest.raises(BadRequest, match=r"b\.parquet\.tmp may be a list"):
        ids()
    os.rename("d/b.parquet.tmp", "d/x-0-of-2.parquet")
    parquet("d/x-1-of-2.parquet", id=[1])
    with pytest.raises(BadRequest, match="more than once"):
        ids()


@pytest.mark.parametrize(
    "path",
    [
        "a.parquet",
        "a.csv",
        "a.npy",
        pytest.param(
            "a.jsonl", marks=pytest.mark.xfail(strict=True, reason="a failed command leaves as much")
        ),
    ],
)
def test_a_match_that_finds_nothing_excludes_nothing(path):
    medoid.match(X, -X[:1], above=0.999).write(path)
    assert medoid.select(X, 3, exclude=path).ids == medoid.select(X, 3).ids


@pytest.mark.parametrize("caption", ["Sunset\nbeach,sea,sun", "Sofa\n1,200 USD"])
def test_a_quoted_line_that_starts_unlike_the_ids_is_no_row(caption):
    lines = [f'{name},"{caption}"' if name == NAMES[3] else f"{name},a dog" for name in NAMES]
    text("a.csv", ["id,caption", *lines])
    assert ids("a.csv", "string") == NAMES


@pytest.mark.parametrize(
    "plain",
    [
        '"a dog"',
        pytest.param("a dog", marks=pytest.mark.xfail(strict=True, reason="a stray quote gives these bytes")),
    ],
)
def test_a_quoted_line_that_looks_like_a_row_is_text(plain):
    lines = [f'{one},"Sofa\n1,200 USD"' if one == IDS[3] else f"{one},{plain}" for one in IDS]
    text("a.csv", ["id,caption", *lines])
    assert ids("a.csv") == IDS


def test_texts_that_would_be_read_back_as_numbers_are_not_saved_as_lines():
    result = medoid.select(X, 3, ids=[f"{number:.18e}" for number in range(12)])
    with pytest.raises(BadRequest, match="use another format"):
        result.write("a.txt")
    result.write("a.parquet")
    assert ids("a.parquet", "string") == result.ids


def test_a_few_quoted_cells_do_not_vouch_for_many_swallowed_rows():
    swallowed = [f"{number},a dog" for number in range(4, 20)]
    text("a.csv", ["id,caption", '1,"a, b"', '2,"b, c"', '3,"cut', *swallowed, '20,size 5"'])
    with pytest.raises(BadRequest, match="a quote closes"):
        ids("a.csv")
