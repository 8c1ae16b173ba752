"""A value reaches only its own row, as it was written."""

import csv
import json
import re

import numpy as np
import pandas as pd
import pytest

from medoid.errors import BadRequest
from medoid.readers import read_ids
from medoid.rows.schema import ID, VECTOR
from tests.readers.saving import IDS, NAMES, NUMBERS, PAIRS, ROWS, X, jsonl, npy, read, text

pytestmark = pytest.mark.usefixtures("in_own_folder")

NO_ROWS_OWN = {
    "fields by ID": {name: {"note": f"of {name}"} for name in NAMES},
    "numbers by ID": dict(zip(NAMES, NUMBERS, strict=True)),
    "one ID's entry": {NAMES[3]: "private"},
    "by row number": {str(n): name for n, name in enumerate(NAMES)},
    "a list for each ID": dict.fromkeys(NAMES, NUMBERS),
    "deeper down": {"notes": dict.fromkeys(NAMES, "private")},
    "a long text": json.dumps(dict.fromkeys(NAMES, "private note")),
    "an ID": NAMES[-1],
    "a text that names a row": f"the owner of {NAMES[3]} objects",
    "some IDs in a text": ",".join(NAMES[:3]),
    "classes": ["cat", "dog", "fox"],
    "objects": [{"name": "cat"}],
    "centres": ROWS[:3],
}


@pytest.mark.parametrize("value", NO_ROWS_OWN.values(), ids=NO_ROWS_OWN)
@pytest.mark.parametrize("is_metadata", [False, True])
def test_what_is_no_rows_own_is_left_out_and_named(value, is_metadata, caplog):
    batch = {"ids": NAMES, "other": value, "split": "test", "meta": {"n": NUMBERS}}
    if is_metadata:
        npy("d/vectors.npy", X)
    jsonl("d/meta.json", batch if is_metadata else batch | {"embeddings": ROWS})
    assert read() == {ID: NAMES, VECTOR: ROWS, "meta.n": NUMBERS}
    assert re.search("not stored.*: 'other", caplog.text) and re.search("'split'.*--attributes", caplog.text)
    assert read(attributes=["split"]) == {ID: NAMES, VECTOR: ROWS, "split": ["test"] * 12}


@pytest.mark.parametrize("key", ["{}.note", "note_{}", "{}"])
def test_a_value_under_a_rows_id_is_not_shared(key):
    jsonl("a.json", {"ids": NAMES, "embeddings": ROWS, key.format(NAMES[3]): "private"})
    assert read("a.json") == {ID: NAMES, VECTOR: ROWS}


def test_a_setting_may_have_a_number_that_is_an_id():
    jsonl("a.json", {"ids": NUMBERS, "embeddings": ROWS, "model": "embedding-3-small", "dim": 6})
    assert read("a.json") == {ID: NUMBERS, VECTOR: ROWS}
    rows = read("a.json", attributes=["model", "dim"])
    assert rows == {ID: NUMBERS, VECTOR: ROWS, "model": ["embedding-3-small"] * 12, "dim": [6] * 12}


def test_objects_with_the_ids_in_another_order_are_refused():
    records = [{"id": name, "note": f"of {name}"} for name in NAMES]
    jsonl("a.json", {"ids": NAMES, "embeddings": ROWS, "meta": records})
    assert read("a.json")["meta.id"] == NAMES
    jsonl("a.json", {"ids": NAMES, "embeddings": ROWS, "meta": records[::-1]})
    with pytest.raises(BadRequest, match="in 'meta' in another"):
        read("a.json")


def test_a_batch_without_ids_shares_no_object():
    jsonl("a.json", {"embeddings": ROWS, "names": dict(enumerate(NAMES)), "classes": ["a", "b"]})
    assert read("a.json") == {ID: NUMBERS, VECTOR: ROWS}


@pytest.mark.parametrize("other", [[{"id": 1, "name": "cat"}, {"id": 2}], ROWS[0], [12, 6], ["cat", "dog"]])
@pytest.mark.parametrize("rows", [ROWS, [{"emb": row} for row in ROWS]], ids=["vectors", "objects"])
def test_the_rows_of_an_object_are_found_beside_other_lists(rows, other):
    jsonl("a.json", {"other": other, "data": rows})
    assert read("a.json") == {ID: NUMBERS, VECTOR: ROWS}
    jsonl("a.json", {"train": rows[:8], "test": rows[8:], "other": other})
    with pytest.raises(BadRequest, match=r"several lists of rows|'test' has 4"):
        read("a.json")


def test_a_list_about_the_batches_is_no_column_of_one_that_is_as_long():
    parts = slice(9), slice(9, 12)
    jsonl("a.jsonl", *({"ids": IDS[at], "v": ROWS[at], "classes": ["cat", "dog", "fox"]} for at in parts))
    assert read("a.jsonl") == {ID: IDS, VECTOR: ROWS}


def test_too_few_vectors_are_not_passed_over_for_other_lists():
    jsonl("a.json", {"ids": IDS, "embeddings": ROWS[1:], "scores": ROWS})
    with pytest.raises(BadRequest, match="12 rows, but 'embeddings' has 11"):
        read("a.json")


def save_quoted(cells, quoting, **options):
    with open("a.csv", "w", newline="") as file:
        rows = [(n, cell, n / 4, str(row)) for cell, (n, row) in zip(cells, PAIRS, strict=True)]
        csv.writer(file, quoting=quoting, **options).writerows([("id", "code", "score", "v"), *rows])


@pytest.mark.parametrize("form", ["2101.{:04}0", "1.{}", "{}.5e3", "+49{}", "{}.0"])
@pytest.mark.parametrize("delimiter", ",;\t")
def test_a_quoted_code_is_text_where_numbers_have_no_quotes(form, delimiter):
    save_quoted(codes := list(map(form.format, IDS)), csv.QUOTE_NONNUMERIC, delimiter=delimiter)
    assert read("a.csv") == {ID: IDS, VECTOR: ROWS, "code": codes, "score": [n / 4 for n in IDS]}


def test_a_quoted_code_is_text_where_other_text_has_no_quotes():
    text("a.csv", ["id,code,v", *(f'{name},"1.10","{row}"' for name, row in zip(NAMES, ROWS, strict=True))])
    assert read("a.csv")["code"] == ["1.10"] * 12


def test_a_quoted_code_is_text_however_late_it_comes():
    early = (f'{n},,"{"x" * 100_000}","{ROWS[0]}"' for n in range(50))
    text("a.csv", ["id,code,text,v", *early, f'50,"1.10","x","{ROWS[0]}"'])
    assert read("a.csv")["code"][-1] == "1.10"


@pytest.mark.parametrize(("name", "save"), [("code.npy", npy), ("code.json", jsonl)])
def test_codes_in_a_list_of_texts_stay_text(name, save):
    npy("a.npy", X), save(name, codes := ["1.10", "1.1"] * 6)
    assert read("a.npy", metadata=name)["code"] == codes
    save(name, [1.5, 2.5] * 6)
    assert read("a.npy", metadata=name)["code"] == [1.5, 2.5] * 6


def test_quotes_around_everything_say_nothing(caplog):
    save_quoted(["0.50"] * 12, csv.QUOTE_ALL)
    assert read("a.csv") == {ID: IDS, VECTOR: ROWS, "code": [0.5] * 12, "score": [n / 4 for n in IDS]}
    assert "'code' is read as numbers" in caplog.text


def test_a_quoted_date_is_a_date():
    save_quoted(["2024-01-31"] * 12, csv.QUOTE_NONNUMERIC)
    assert read("a.csv")["code"][0].day == 31


@pytest.mark.parametrize(
    "odd", [{3: '"Sunset" over a lake', 5: '"whole"'}, {0: '"never closed'}, {3: '"from here', 9: 'to here"'}]
)
def test_a_tsv_file_need_not_quote(odd):
    texts = [odd.get(n, "plain") for n in NUMBERS]
    text("a.tsv", ["id\tt\tv", *(f"{n}\t{t}\t{row}" for t, (n, row) in zip(texts, PAIRS, strict=True))])
    assert read("a.tsv") == {ID: IDS, VECTOR: ROWS, "t": texts}
    assert read_ids("a.tsv", "int64").to_pylist() == IDS
    text("one.tsv", ["id", *texts])
    assert read_ids("one.tsv", "string").to_pylist() == texts


def test_a_tsv_file_may_quote():
    texts = ['"Sunset" over\na lake', "a\tb"] * 6
    pd.DataFrame({"id": IDS, "t": texts, "v": ROWS}).to_csv("a.tsv", sep="\t", index=False)
    assert read("a.tsv") == {ID: IDS, VECTOR: ROWS, "t": texts}


SCALINGS = {
    "standardised": lambda x: (x - x.mean(0)) / x.std(0),
    "by half of the rows": lambda x: (x - x[::2].mean(0)) / x[::2].std(0),
    "centred": lambda x: x - x.mean(0),
    "by medians": lambda x: x - np.median(x, 0),
    "from 0 to 1": lambda x: (x - x.min(0)) / np.ptp(x, axis=0),
}


@pytest.mark.parametrize("scale", SCALINGS.values(), ids=SCALINGS)
@pytest.mark.parametrize("shape", [(100, 2048), (512, 2048), (64, 1000), (300, 300)])
def test_scaled_features_are_not_taken_for_transposed(scale, shape):
    random = np.random.default_rng(0)
    npy("a.npy", scale(random.uniform(1, 2, shape) * random.uniform(0.4, 1.6, (shape[0], 1))))
    assert len(read("a.npy")[ID]) == shape[0]
