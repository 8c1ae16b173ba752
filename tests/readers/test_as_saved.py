"""Inputs as other programs save them. Each gives exactly the rows saved, or is refused with its cause."""

import contextlib
import decimal
import gzip
import json
import os
import re
import uuid
from pathlib import Path

import numpy as np
import pyarrow as pa
import pytest

from medoid.errors import BadRequest
from medoid.readers import read_ids
from medoid.rows.schema import ID, VECTOR
from tests.client.helpers import cli, cli_json
from tests.readers.saving import (
    IDS,
    NAMES,
    NUMBERS,
    PAIRS,
    ROWS,
    TOKENS,
    X,
    arrow,
    jsonl,
    made,
    npy,
    parquet,
    raw,
    read,
    shards,
    table,
    text,
)
from tests.support.memory import memory_cap

pytestmark = pytest.mark.usefixtures("in_own_folder")

HUGE = [2**63 + n for n in IDS]
UUIDS = [uuid.UUID(int=n) for n in IDS]
E = [f"e{n}" for n in range(6)]
WIDE = {f"emb_{n}": X[:, n] for n in range(6)}
LANGS = ["en", "fr"] * 6
BOXES = [[0.5, 0.5, 1.5, 2.5]] * 12


def good(write, ids=IDS, says="", attributes=None, **options):
    return write, {ID: ids, VECTOR: ROWS, **(attributes or {})}, says, options


def spark(sparse):
    dense = {"type": 1, "size": None, "indices": None}
    backwards = {"type": 0, "size": 6, "indices": [5, 4, 3, 2, 1, 0]}
    return [
        backwards | {"values": row[::-1]} if n in sparse else dense | {"values": row}
        for n, row in enumerate(ROWS)
    ]


READ = {
    # No file is lost.
    "hex shard names": good(lambda: shards("d/0a.npy", "d/0b.npy", "d/ff.npy"), NUMBERS),
    "UUID shard names": good(lambda: shards(*(f"d/x-{n * 8}-9f00-c000.npy" for n in "abc")), NUMBERS),
    "rank and batch": good(lambda: shards(*(f"d/rank{n // 2}_batch{n % 2}.npy" for n in range(4))), NUMBERS),
    "no ending": good(lambda: shards("d/000001_0", "d/a.parquet", "d/part-2-c000", "d/z.parquet.gzip")),
    "a pattern that matches folders": good(
        lambda: shards("d/a.parquet", "d/b.parquet/part-0.parquet"), path="d/*.parquet"
    ),
    "rows in .json beside .jsonl": good(
        lambda: (
            jsonl("d/a.jsonl", *({"id": n, "v": row} for n, row in PAIRS[:6])),
            jsonl("d/b.json", [{"id": n, "v": row} for n, row in PAIRS[6:]]),
        )
    ),
    "what is left out is named": good(
        lambda: (
            shards("d/a.parquet"),
            [
                text(f"d/{name}", ["{}"])
                for name in ("README", "_SUCCESS", "_temporary/0/a.parquet", "b.json")
            ],
        ),
        says="left out: 'd/b.json', 'd/README', 'd/_SUCCESS', 'd/_temporary'",
    ),
    "the other series is named": good(
        lambda: (shards("d/img_0.npy"), npy("d/text_0.npy", -X)), NUMBERS, "text_0.npy", vector_column="img"
    ),
    "Hugging Face's folder": good(
        lambda: (
            arrow("d/data-00000-of-00001.arrow", id=IDS, emb=ROWS, input_ids=TOKENS),
            arrow("d/cache-0123456789abcdef.arrow", id=IDS, emb=(-X).tolist()),
            jsonl("d/state.json", {"_split": None}, indent=2),
        ),
        says="left out: 'd/cache-0123456789abcdef.arrow', 'd/state.json'.*not stored.*'input_ids'",
    ),
    "a file for each point": good(lambda: [npy(f"d/img_{n}.npy", X[n]) for n in NUMBERS], NUMBERS),
    "a missing shard is named": good(
        lambda: shards("d/a-00000-of-00002.parquet"), says="only 1 of the 2", as_given=True
    ),
    "Feather": good(lambda: arrow("d/a.feather", pa.ipc.new_file, id=IDS, emb=ROWS)),
    # No row or dimension is lost.
    "no header, a vector cell": good(lambda: table("d/a.csv", PAIRS), id_column="column_a", says="no header"),
    "no header, names first": good(
        lambda: table("d/a.csv", ([name, *row] for name, row in zip(NAMES, ROWS, strict=True))),
        NAMES,
        id_column="column_a",
    ),
    "no header, decimal commas": good(
        lambda: text("d/a.csv", (";".join(map(str, row)).replace(".", ",") for row in ROWS)), NUMBERS
    ),
    "no header, a last delimiter": good(lambda: table("d/a.csv", ([*row, ""] for row in ROWS)), NUMBERS),
    "a column named inf": good(
        lambda: table("d/a.csv", [("id", "inf", "v"), *((n, 0.5, row) for n, row in PAIRS)]),
        attributes={"inf": [0.5] * 12},
    ),
    "a column named nan before numbered ones": good(
        lambda: table("d/a.csv", [("id", "nan", *range(6)), *((f"a{n}", 0.5, *row) for n, row in PAIRS)]),
        [f"a{n}" for n, _ in PAIRS],
        attributes={"nan": [0.5] * 12},
    ),
    "savetxt's default": good(lambda: np.savetxt("a.txt", X), NUMBERS, path="a.txt"),
    "savetxt's header": good(
        lambda: np.savetxt(made("d/a.csv"), X, delimiter=",", header="made today\n" + ",".join(E)), NUMBERS
    ),
    "names with brackets": good(lambda: table("d/a.csv", [[f"x[{n}]" for n in range(6)], *ROWS]), NUMBERS),
    "a long document": good(
        lambda: table("d/a.csv", [("id", "t", "v"), *((n, "a, b\n" * 40_000, row) for n, row in PAIRS)]),
        attributes={"t": ["a, b\n" * 40_000] * 12},
    ),
    # The right column is taken.
    "the columns taken are named": good(lambda: shards("d/a.parquet"), says="vectors: 'emb'; IDs: 'id'"),
    "a batch axis beside tokens": good(
        lambda: parquet("d/a.parquet", id=IDS, x=[[row] for row in ROWS], input_ids=TOKENS)
    ),
    "a batch axis in JSON": good(lambda: jsonl("d/a.jsonl", *({"id": n, "v": [row]} for n, row in PAIRS))),
    "a batch axis in .npy": good(lambda: npy("d/a.npy", X[:, None]), NUMBERS),
    "pooled axes, by column": good(lambda: npy("d/a.npy", np.asfortranarray(X[:, :, None, None])), NUMBERS),
    "tokens in .npz": good(
        lambda: np.savez(made("d/a.npz"), x=X[:, None], input_ids=TOKENS, ids=np.array(IDS)[:, None])
    ),
    "a column for each value": good(lambda: parquet("d/a.parquet", id=IDS, **WIDE)),
    "a key for each value": good(
        lambda: jsonl("d/a.json", [{"id": n, **dict(zip(E, row, strict=True))} for n, row in PAIRS])
    ),
    "text in Parquet": good(lambda: parquet("d/a.parquet", id=IDS, v=list(map(json.dumps, ROWS)))),
    "text in JSON": good(lambda: jsonl("d/a.jsonl", *({"id": n, "v": str(row)} for n, row in PAIRS))),
    "printed tensors": good(
        lambda: table(
            "d/a.csv", [("id", "v"), *((n, f"tensor([{row}], device='cuda:0')") for n, row in PAIRS)]
        )
    ),
    "NumPy's printed scalars": good(
        lambda: table("d/a.csv", [("id", "v"), *((n, list(row)) for n, row in zip(IDS, X, strict=True))])
    ),
    "PostgreSQL's text": good(
        lambda: text("d/a.tsv", (f"{n}\t{{{str(row)[1:-1]}}}" for n, row in PAIRS)), id_column="column_a"
    ),
    "pairs in JSON": good(lambda: jsonl("d/a.json", PAIRS), id_column="column_a"),
    "Spark's vectors": good(lambda: parquet("d/a.parquet", id=IDS, features=spark(sparse={0, 5, 6}))),
    "Spark's vectors in JSON": good(
        lambda: jsonl("d/a.jsonl", *({"id": n, "f": f} for n, f in zip(IDS, spark({3}), strict=True)))
    ),
    "BigQuery's arrays": good(
        lambda: parquet("d/a.parquet", id=IDS, v=[{"list": [{"element": x} for x in row]} for row in ROWS])
    ),
    "parallel lists": good(
        lambda: jsonl("d/a.json", {"ids": IDS, "embeddings": ROWS, "metadatas": [{"l": x} for x in LANGS]}),
        attributes={"metadatas.l": LANGS},
    ),
    "lines of batches": good(
        lambda: jsonl("d/a.jsonl", {"ids": IDS[:1], "v": ROWS[:1]}, {"ids": IDS[1:], "v": ROWS[1:]})
    ),
    "from name to vector": good(
        lambda: jsonl("d/a.json", dict(zip(NAMES, ROWS, strict=True)), indent=1), NAMES
    ),
    "lines of bare arrays": good(lambda: jsonl("d/a.jsonl", *ROWS), NUMBERS),
    "an array of arrays": good(lambda: jsonl("d/a.json", ROWS, indent=1), NUMBERS),
    "an API's reply": good(
        lambda: jsonl("d/a.json", {"model": "m", "data": [{"embedding": row} for row in ROWS]}), NUMBERS
    ),
    "a batch API's replies": good(
        lambda: jsonl("d/a.jsonl", *({"id": n, "body": {"data": [{"embedding": row}]}} for n, row in PAIRS))
    ),
    # IDs and attributes.
    "uint64": good(
        lambda: parquet("d/a.parquet", id=np.array(HUGE, "u8"), v=ROWS, hash=np.array(HUGE, "u8")),
        list(map(str, HUGE)),
        attributes={"hash": list(map(str, HUGE))},
    ),
    "uint64 in .npz": good(
        lambda: np.savez(made("d/a.npz"), id=np.array(HUGE, "u8"), v=X), list(map(str, HUGE))
    ),
    "small uint64": good(lambda: parquet("d/a.parquet", id=np.array(IDS, "u8"), v=ROWS)),
    "decimals": good(lambda: parquet("d/a.parquet", id=list(map(decimal.Decimal, IDS)), v=ROWS)),
    "UUIDs": good(
        lambda: parquet("d/a.parquet", id=pa.array([u.bytes for u in UUIDS], pa.uuid()), v=ROWS),
        list(map(str, UUIDS)),
    ),
    "bytes": good(lambda: parquet("d/a.parquet", id=[name.encode() for name in NAMES], v=ROWS), NAMES),
    "pandas' index is named": good(
        lambda: table("d/a.csv", [["", *range(6)], *([n, *row] for n, row in PAIRS)]),
        NUMBERS,
        "IDs: row numbers.*'Unnamed: 0'.*--id-column",
        as_given=True,
    ),
    "pandas' index as the ID": good(
        lambda: table("d/a.csv", [["", *range(6)], *([n, *row] for n, row in PAIRS)]), id_column="Unnamed: 0"
    ),
    "a text file of IDs": good(lambda: (npy("d/a.npy", X), text("n.txt", NAMES)), NAMES, metadata="n.txt"),
    "an array of IDs": good(lambda: (npy("a.npy", X), npy("n.npy", IDS)), path="a.npy", metadata="n.npy"),
    "IDs in the same folder": good(
        lambda: (npy("d/emb.npy", X), npy("d/ids.npy", NAMES), npy("d/labels.npy", IDS)), NAMES, "labels.npy"
    ),
    "MongoDB's IDs": good(
        lambda: jsonl("d/a.json", *({"_id": {"$oid": n}, "v": v} for n, v in zip(NAMES, ROWS, strict=True))),
        NAMES,
    ),
    "pandas' index, saved twice": good(
        lambda: table("d/a.csv", [["", "Unnamed: 0", *range(6)], *([n, n, *row] for n, row in PAIRS)]),
        NUMBERS,
        as_given=True,
    ),
    "labels are no IDs": good(
        lambda: (npy("d/a.npy", X), text("lang.txt", LANGS)),
        NUMBERS,
        "",
        {"lang": LANGS},
        metadata="lang.txt",
    ),
    "the projector's two files": good(
        lambda: (np.savetxt(made("d/vecs.tsv"), X, delimiter="\t"), text("d/meta.tsv", ["id", *NAMES])),
        NAMES,
        metadata="d/meta.tsv",
    ),
    "Hive's folders": good(
        lambda: shards(
            "d/l=a%2Fb/n=1/0.parquet", "d/l=c/n=20/0.parquet", "d/l=c/n=__HIVE_DEFAULT_PARTITION__/0"
        ),
        attributes={"l": ["a/b"] * 4 + ["c"] * 8, "n": [1] * 4 + [20] * 4 + [None] * 4},
    ),
    "Hive's folders by pattern": good(
        lambda: shards("d=1/l=a/x.npy", "d=1/l=b/x.npy"),
        NUMBERS,
        "",
        {"d": [1] * 12, "l": [*"aaaaaabbbbbb"]},
        path="d=1/*/*",
    ),
    "structs": good(
        lambda: parquet("d/a.parquet", id=IDS, v=ROWS, image=[{"bytes": b"\xff", "path": n} for n in NAMES]),
        says="not stored.*'image.bytes'",
        attributes={"image.path": NAMES},
    ),
    "an object with data as keys": good(
        lambda: jsonl(
            "d/a.jsonl", *({"id": n, "v": v, "tf": {f"{n}w{k}": 1 for k in range(99)}} for n, v in PAIRS)
        ),
        says="not stored.*'tf'",
    ),
    "one cell that is no number": good(
        lambda: table("d/a.csv", [("id", "s", "v"), *((n, "#REF!" if n == 107 else 1, v) for n, v in PAIRS)]),
        says="'s' is text.*#REF!",
        attributes={"s": ["1", "#REF!", *"1" * 10]},
    ),
}


@pytest.mark.parametrize(("write", "rows", "says", "options"), READ.values(), ids=READ)
def test_the_rows_are_those_that_were_saved(write, rows, says, options, caplog):
    write()
    assert read(**options) == rows
    assert re.search(says, caplog.text, re.S)


def bad(write, cause, **options):
    return write, cause, options


def delta():
    shards("d/day=1/old.parquet", "d/day=1/new.parquet")
    jsonl("d/_delta_log/0.json", {"remove": {"path": "day=1/old.parquet"}})


def lone_quotes(name, delimiter, vector, rows):
    lines = (delimiter.join([str(n), '"a' if n in rows else "b", vector(row)]) for n, row in enumerate(ROWS))
    text(name, [delimiter.join(["id", "t", *(["v"] if delimiter == "\t" else E)]), *lines])


REFUSED = {
    "an unknown format in a folder": bad(
        lambda: (shards("d/a_0.parquet"), raw("d/a_1.h5", b"1")), "a_1.h5 may hold"
    ),
    "a shard half written": bad(lambda: shards("d/a.parquet", "d/b.parquet.tmp"), "b.parquet.tmp may hold"),
    "text without an ending": bad(lambda: (shards("d/a.parquet"), text("d/part-1", ROWS)), "part-1 may hold"),
    "numbers in .txt": bad(lambda: (shards("d/a_0.npy"), np.savetxt("d/a_1.txt", X)), "a_1.txt may hold"),
    "compressed and not": bad(
        lambda: (table("d/a.csv", ROWS), raw("d/a.csv.gz", gzip.compress(Path("d/a.csv").read_bytes()))),
        "'d/a.csv', 'd/a.csv.gz'",
    ),
    "two layers": bad(lambda: shards("d/layer_6.npy", "d/layer_12.npy"), "'layer_6', 'layer_12'"),
    "two epochs": bad(lambda: shards("d/epoch1/e.npy", "d/epoch2/e.npy"), "'epoch1', 'epoch2'"),
    "IDs in pandas' column 0": bad(
        lambda: table("d/a.csv", [range(7), *([n, *v] for n, v in PAIRS)]), "first column"
    ),
    "only boxes": bad(lambda: parquet("d/a.parquet", bbox=BOXES), "'bbox' may hold"),
    "token IDs by another name": bad(lambda: parquet("d/a.parquet", text=[[101, 7592]]), "token IDs"),
    "a broken link": bad(
        lambda: (shards("d/a.pq"), os.symlink("gone", "d/b.pq")), "gone|b.pq", path="d/*.pq"
    ),
    "two models": bad(lambda: shards("d/vit_b16_0.npy", "d/vit_b32_0.npy"), "'vit_b16', 'vit_b32'"),
    "numbers and a word": bad(lambda: shards("d/0.npy", "d/rest.npy"), "more than one set"),
    "more rows taken as metadata": bad(lambda: shards("d/a.npy", "d/b.parquet"), "b.parquet has vectors"),
    "columns that differ": bad(
        lambda: (parquet("d/a.parquet", img=ROWS), parquet("d/b.parquet", text=ROWS)), "'text'.*'img'"
    ),
    "Delta": bad(delta, "Delta.*deleted"),
    "a partition of Delta": bad(delta, "Delta", path="d/day=1"),
    "a pattern in Delta": bad(delta, "Delta", path="d/*/*.parquet"),
    "Hudi": bad(lambda: (shards("d/2024/03/a.parquet"), text("d/.hoodie/hoodie.properties", [])), "Hudi"),
    "Iceberg": bad(
        lambda: (shards("d/data/a.parquet"), jsonl("d/metadata/v2.metadata.json", {})),
        "Iceberg",
        path="d/data",
    ),
    "integers first, no header": bad(lambda: table("d/a.csv", ([n, *v] for n, v in PAIRS)), "first column"),
    "labels last, no header": bad(
        lambda: np.savetxt(made("d/a.csv"), np.c_[X, np.arange(12) % 2], delimiter=","), "last column"
    ),
    "a bad first cell, no header": bad(
        lambda: table("d/a.csv", [["#N/A", *ROWS[0][1:]], *ROWS]), "row 0.*#N/A"
    ),
    "a title line": bad(lambda: table("d/a.csv", [("Report", ""), ("id", "v"), *PAIRS]), "first line must"),
    "numbers as text": bad(lambda: jsonl("d/a.jsonl", {"id": 1, "emb": ["0.5", "1"]}), "got `str`"),
    "a header of numbers": bad(lambda: table("d/a.csv", [range(400, 412, 2), *ROWS]), "a header or a row"),
    "pandas' repeated names": bad(
        lambda: table("d/a.csv", [["e", *(f"e.{n}" for n in range(1, 6))], *ROWS]), "'e' may be part"
    ),
    "Spark's escapes in TSV": bad(lambda: text("d/a.tsv", ["id\tv", '"a \\"b\\""\t[1, 2]']), "escape"),
    "lone quotes in two rows of CSV": bad(
        lambda: lone_quotes("d/a.csv", ",", lambda row: str(row)[1:-1], (3, 4)), "quote", skip_bad_rows=True
    ),
    "only token IDs": bad(lambda: parquet("d/a.parquet", input_ids=TOKENS), "'input_ids'.*token IDs"),
    "only token IDs in CSV": bad(lambda: table("d/a.csv", [["tokens"], *zip(TOKENS)]), "token IDs"),
    "floats as bytes": bad(lambda: parquet("d/a.parquet", v=list(X.view("u1"))), "uint8"),
    "boxes beside bytes": bad(lambda: parquet("d/a.parquet", b=BOXES, emb=list(map(bytes, X))), "'b', 'emb'"),
    "scores beside int8": bad(lambda: parquet("d/a.parquet", b=ROWS, emb=list(X.astype("i1"))), "'b', 'emb'"),
    "boxes beside base64": bad(
        lambda: jsonl("d/a.jsonl", {"id": 1, "b": BOXES[0], "vec": "AA=="}), "'b', 'vec'"
    ),
    "a vector for each token": bad(
        lambda: parquet("d/a.parquet", emb=[[v, v] for v in ROWS], input_ids=TOKENS), "2 vectors.*pool"
    ),
    "the same in .npz": bad(
        lambda: np.savez(made("d/a.npz"), emb=np.stack([X, X], 1), input_ids=TOKENS), r"\(12, 2, 6\)"
    ),
    "a name that nothing has": bad(lambda: shards("d/text.npy"), "does not apply", vector_column="image"),
    "IDs in another order": bad(
        lambda: (np.savez(made("d/a.npz"), id=IDS, v=X), parquet("d/a.parquet", id=IDS[::-1])),
        "differ in their IDs",
    ),
    "lists of unequal length": bad(lambda: jsonl("d/a.json", {"ids": IDS[1:], "v": ROWS}), "11 rows.*12"),
    "pandas' default JSON": bad(
        lambda: jsonl("d/a.json", {"id": dict(enumerate(IDS)), "v": dict(enumerate(ROWS))}),
        "orient='records'",
    ),
    "cut short by NumPy": bad(
        lambda: table("d/a.csv", [("id", "v"), (1, np.arange(1536.0))]), "cut short", skip_bad_rows=True
    ),
    "base64": bad(lambda: jsonl("d/a.jsonl", {"id": 1, "embedding": "AACxPg=="}), "base64"),
    "cells without quotes": bad(lambda: text("d/a.csv", ["id,v", f"1,{ROWS[0]}"]), "7 cells.*quoted"),
    "a flat array": bad(lambda: npy("d/a.npy", X.ravel()), "1-D"),
    "gzip without its ending": bad(lambda: raw("d/a.csv", gzip.compress(b"e0,e1\n1,2")), "gzip"),
    "pickled IDs": bad(lambda: np.savez(made("d/a.npz"), ids=np.array(NAMES, object), v=X), "pickled"),
    "transposed": bad(lambda: np.savez(made("d/a.npz"), ids=IDS, v=X.T), r"\(12,\).*\(6, 12\)"),
    "transposed unit vectors": bad(lambda: npy("d/a.npy", X.T / np.linalg.norm(X, axis=1)), "is transposed"),
    "logits beside a vector for each token": bad(
        lambda: parquet("d/a.parquet", logits=ROWS, last_hidden_state=[[v, v] for v in ROWS]), "'logits' may"
    ),
    "a row of totals": bad(lambda: table("d/a.csv", [("id", "v"), *PAIRS, ("Total", ROWS[0])]), "'Total'"),
    "a pickle": bad(lambda: raw("a.pkl", b"\x80\x04\x95"), "pickle", path="a.pkl"),
    "a Git LFS pointer": bad(
        lambda: text("d/a.parquet", ["version https://git-lfs.github.com/spec/v1"]), "LFS"
    ),
    "a web page": bad(lambda: text("d/a.npy", ["<!DOCTYPE html>"]), "web page"),
    "the wrong ending": bad(lambda: shards("d/a.csv"), "holds Parquet"),
    "an empty file": bad(lambda: raw("d/a.parquet", b""), "empty"),
    "metadata without a header": bad(
        lambda: (shards("d/a.npy"), text("d/a.tsv", NAMES)), "has 11; its first line is taken as a header"
    ),
}


@pytest.mark.parametrize(("write", "cause", "options"), REFUSED.values(), ids=REFUSED)
def test_what_is_unclear_is_refused_with_its_cause(write, cause, options):
    write()
    with pytest.raises(BadRequest, match=cause):
        read(**options)


@pytest.mark.parametrize("first", ["0,1.5,2", "3,1,2", "2,1,0"])
def test_a_first_row_with_plain_integers_is_a_row(first):
    rest = "0.5,0.5,0.5" if "." in first else "7,8,9"
    text("d/a.csv", [first, rest])
    assert read()[VECTOR] == json.loads(f"[[{first}], [{rest}]]")


def test_integers_are_read_when_named_and_said_to_be_integers(caplog):
    parquet("d/a.parquet", v=pa.array([[1, 255]], pa.list_(pa.uint8())))
    assert read(vector_column="v")[VECTOR] == [[1, 255]]
    assert "integers, read as numbers" in caplog.text


@pytest.mark.parametrize(("file", "save"), [("a.npy", npy), ("a.csv", table)])
def test_ids_among_an_arrays_values_are_refused(file, save):
    save(file, np.c_[IDS, X])
    with pytest.raises(BadRequest, match=r"first.*integer.*--vector-column '\*'"):
        read(file)
    assert read(file, vector_column="*")[VECTOR] == np.c_[IDS, X].tolist()


def test_lists_that_would_let_ids_through(caplog):
    npy("mask.npy", np.arange(12) % 2)
    with pytest.raises(BadRequest, match="mask does"):
        read_ids("mask.npy", "int64")
    text("d/a.txt", [1])
    text("d/_temporary/b.txt", [2])
    assert read_ids("d", "int64").to_pylist() == [1]
    assert "left out: 'd/_temporary'" in caplog.text
    text("d/.more/b.txt", [2])
    with pytest.raises(BadRequest, match=r"d/\.more/b\.txt is hidden by a name"):
        read_ids("d", "int64")


@pytest.mark.parametrize(
    ("values", "says"),
    [
        ([*IDS[1:], "about 7"], "among its numbers is 'about 7'"),
        ([f"{1200 * n:,}" for n in range(12)], "'1,200' is no plain number"),
        (["10/01/2024"] * 12, "'10/01/2024' is no plain number or ISO date"),
        (["10 Jan 2024"] * 12, "'10 Jan 2024' is no plain number or ISO date"),
    ],
)
def test_numbers_and_dates_that_stay_text_are_pointed_out(caplog, values, says):
    table("d/a.csv", [("x", "v"), *zip(values, ROWS, strict=True)])
    assert read()["x"] == list(map(str, values))
    assert f"'x' is text, since {says}" in caplog.text


def test_points_that_mark_thousands_are_not_decimal_points():
    text("d/a.csv", ["sep=;", "v;n;score", "[1, 2];1.200;1.000,50"])
    assert read()["n"] == ["1.200"]


def test_excels_line_that_names_the_delimiter():
    text("a.csv", ["sep=,", "id,gain", "7,1.5"])
    assert read_ids("a.csv", "int64").to_pylist() == [7]


def test_uint16_is_taken_as_numbers_only_when_asked():
    bits = X.astype("f4").view("u2")[:, 1::2]
    npy("d/a.npy", bits)
    with pytest.raises(BadRequest, match="bits of bfloat16"):
        read()
    assert read(vector_column="*")[VECTOR] == bits.tolist()


def test_a_shape_that_may_be_transposed_is_pointed_out(caplog):
    npy("d/a.npy", np.random.default_rng(0).normal(size=(64, 101)))
    assert len(read()[ID]) == 64
    assert "64 vectors of 101 values may be transposed" in caplog.text


@pytest.mark.parametrize("option", ["--assignments", "--out"])
def test_own_results_are_never_metadata(option):
    npy("d/emb.npy", X)
    cli("select", "--from", "d", "-k", 12, option, "d/result.csv")
    with pytest.raises(BadRequest, match=r"result\.csv is a result"):
        read()


@pytest.mark.simulated
def test_select_says_what_import_says(client, name, monkeypatch):
    monkeypatch.setattr("medoid.cli.importing._LOG_EVERY", 1e9)  # a slow import would add lines of progress
    parquet("d/a.parquet", id=IDS[:6], emb=ROWS[:6], tags=[["x"]] * 6)
    parquet("d/b.parquet", id=IDS[:6], emb=ROWS[6:])
    text("d/README.md", ["hello"])
    imported, selected = (
        cli("import", name, "d", "--as-given"),
        cli("select", "--from", "d", "-k", 1, "--as-given"),
    )
    assert len(imported.err.splitlines()) == 3
    assert selected.err.startswith(imported.err)
    assert "replaced 6" in imported.out
    assert "replaced 6" in selected.err


def test_ids_that_csv_had_to_change_are_pointed_out():
    parquet("a.parquet", id=[f"-{name}" for name in NAMES], emb=ROWS)
    assert "formula" in cli("select", "--from", "a.parquet", "-k", 2, "--out", "o.csv").err


LISTS = {
    "a folder": lambda: (parquet("d/part.0.parquet", id=IDS[:5]), parquet("d/part.1.parquet", id=IDS[5:])),
    "Spark's text": lambda: (text("d/part-0", IDS[:5]), text("d/part-1", IDS[5:]), text("d/_SUCCESS", [])),
    "mixed formats": lambda: (text("d/a.txt", IDS[:5]), jsonl("d/b.json", IDS[5:8]), npy("d/c.npy", IDS[8:])),
    "numpy.savetxt": lambda: np.savetxt(made("d/a.txt"), IDS),
    "a result's JSON": lambda: jsonl("d/a.json", {"k": 12, "ids": IDS, "gains": ROWS[0] * 2, "trace": [{}]}),
    "pandas' index beside it": lambda: table("d/a.csv", [("", "id"), *enumerate(IDS)]),
}


@pytest.mark.parametrize("write", LISTS.values(), ids=LISTS)
def test_lists_of_ids(write):
    write()
    assert read_ids("d", "int64").to_pylist() == IDS


def test_a_list_may_be_named_like_the_rows_id_column():
    parquet("a.parquet", key=NAMES, emb=ROWS)
    table("bad.csv", [("id", "key"), (1, NAMES[0])])
    picked = cli_json("select", "--from", "a.parquet", "--id-column", "key", "--exclude", "bad.csv", "-k", 12)
    assert sorted(picked["ids"]) == NAMES[1:]


@pytest.mark.parametrize("kind", READ)
@memory_cap()
def test_damage_gives_sound_rows_or_a_refusal(kind):
    write, _, _, options = READ[kind]
    write()
    paths = sorted(path for path in Path().rglob("*") if path.is_file() and path.stat().st_size < 1e5)
    generator = np.random.default_rng(0)
    for path in generator.choice(paths, 15) if paths else ():
        whole = path.read_bytes()
        data = bytearray(whole)
        for place in generator.integers(len(data), size=generator.integers(1, 4)):
            data[place] = generator.choice([*b'\0\xff\n",[]{}-9', generator.integers(256)])
        path.write_bytes(data)
        with contextlib.suppress(BadRequest):
            assert np.isfinite(read(**options, skip_bad_rows=True)[VECTOR]).all()
        path.write_bytes(whole)
