"""No part of an input is lost or retyped without a word."""

import json
import shutil

import pytest

from medoid.errors import BadRequest
from medoid.readers import read_ids
from medoid.rows.schema import ID, VECTOR
from tests.readers.saving import IDS, NUMBERS, PAIRS, ROWS, X, jsonl, parquet, raw, read, shards, table

pytestmark = pytest.mark.usefixtures("in_own_folder")

LONG_BATCH = {"ids": IDS, "documents": ["word " * 9_000] * 12, "embeddings": ROWS}


@pytest.mark.parametrize("sound", ["books.json", "books.jsonl"])
@pytest.mark.parametrize(
    "content",
    [
        json.dumps({"ids": IDS, "embeddings": ROWS})[:-20],
        json.dumps(dict(PAIRS), indent=1)[:-20],
        json.dumps(ROWS)[:-1],
        json.dumps(LONG_BATCH)[:-20],
        json.dumps(LONG_BATCH | {"embeddings": ROWS[1:]}),
    ],
    ids=["batch", "map", "list", "long", "short of a vector"],
)
def test_a_damaged_json_file_of_rows_is_not_left_out(sound, content):
    jsonl(f"d/{sound}", {"ids": NUMBERS, "embeddings": ROWS})
    jsonl("d/config.json", {"size": [224, 224], "mean": [0.5, 0.4, 0.3], "name": "clip"})
    jsonl("d/classes.json", ["cat", "dog"])
    assert read()[ID] == NUMBERS
    raw("d/web.json", content.encode())
    with pytest.raises(BadRequest, match=r"web\.json"):
        read()


@pytest.mark.parametrize("content", [b"{", b'{"ids": [1, 2'])
def test_a_json_batch_may_be_cut_before_its_first_vector(content):
    jsonl("d/books.json", {"ids": NUMBERS, "embeddings": ROWS})
    raw("d/web.json", content)
    with pytest.raises(BadRequest, match=r"web\.json"):
        read()


@pytest.mark.parametrize("counts", [[0, 1, 2], [1, 1, 1]])
def test_a_list_of_objects_gives_no_attribute_but_may_hold_the_vector(counts, caplog):
    rows = (
        {
            "id": one,
            "data": [{"embedding": row}],
            "objects": [{"label": "cat"}] * count,
            "of": [{"$oid": "a"}],
        }
        for (one, row), count in zip(PAIRS, counts * 4, strict=True)
    )
    jsonl("a.jsonl", *rows)
    assert read("a.jsonl") == {ID: IDS, VECTOR: ROWS}
    assert "'objects.label'" in caplog.text.partition("not stored")[2]


def column(cells, path="a.csv"):
    table(path, [["emb", "n"], *zip(ROWS, cells, strict=False)])
    return read(path)["n"]


def test_a_number_may_have_an_exponent_with_no_sign(caplog):
    assert column(["768", "1e3", "15E3", "25e-2", "-nan"]) == [768, 1000, 15000, 0.25, None]
    assert column(cells := ["1e3", "4af", "007"]) == cells
    assert column(cells := ["1.5", "2.5", "03.5"]) == cells and "is text, since" in caplog.text


def test_folders_that_count_their_set_must_all_be_there():
    shards(*(f"d/shard-{n // 2}-of-3/{n % 2}.parquet" for n in range(6)))
    assert read()[ID] == IDS and read("d/shard-[01]*")[ID] == IDS[:8]
    shutil.rmtree("d/shard-2-of-3")
    for path in "d", "d/*", "d/*/*.parquet":
        with pytest.raises(BadRequest, match="only 2 of the 3"):
            read(path)
        with pytest.raises(BadRequest, match="only 2 of the 3"):
            read_ids(path, "int64")
    assert read("d/shard-0-of-3")[ID] == IDS[:4]


@pytest.mark.parametrize(
    "stems", ["emb1 emb2", "emb_7 emb_8", "emb9 emb10", "e_1999 e_2000", "train test", "run7/a run8/a"]
)
@pytest.mark.parametrize("order", [1, -1])
def test_named_shards_that_restart_their_ids_are_refused(stems, order):
    first, second = paths = [f"{stem}.parquet" for stem in stems.split()]
    parquet(first, id=NUMBERS, emb=ROWS)
    parquet(second, id=NUMBERS[::order], emb=(-X).tolist())
    with pytest.raises(BadRequest, match="would lose 100%"):
        read(paths)
    assert read(paths, as_given=True)[VECTOR][12:] == (-X).tolist()
