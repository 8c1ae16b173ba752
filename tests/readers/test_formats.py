import datetime
import gzip
import json
import struct

import fsspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from medoid.errors import BadRequest
from medoid.readers import ReadOptions, open_source, read_ids
from medoid.readers import source as source_module
from medoid.readers.spreadsheet import escape_text
from medoid.rows.schema import ID, VECTOR, Schema, to_matrix
from tests.support.memory import memory_cap

MATRIX = np.random.default_rng(0).integers(1, 100, (50, 4)).astype(np.float32)
ODD_IDS = ["000000020", "20", "a/b.jpg", "图像", "0123456789abcdef0123456789abcdef"]


@pytest.fixture(autouse=True)
def small_batches(monkeypatch):
    monkeypatch.setattr(source_module, "BATCH_BYTES", 600)


def read(path, into=None, **options):
    return open_source(path, ReadOptions(row_numbers=True, **options), into).read_all()[0]


def write_rows(path, ids, vectors):
    pairs = list(zip(ids, vectors, strict=True))
    if path.suffix == ".parquet":
        pq.write_table(pa.table({"id": ids, "emb": vectors}), path, row_group_size=11)
    elif path.suffix == ".jsonl":
        path.write_text("".join(json.dumps({"id": i, "emb": v}) + "\n" for i, v in pairs))
    elif path.stem == "cell":
        path.write_text("id,emb\n" + "".join(f'{i},"{v or ""}"\n' for i, v in pairs))
    else:
        header = "id," + ",".join(f"e{n}" for n in range(len(vectors[0])))
        path.write_text(header + "".join(f"\n{i},{','.join(map(str, v or []))}" for i, v in pairs))
    return path


def safetensors(path, dtype, data):
    header = json.dumps({"emb": {"dtype": dtype, "shape": [50, 4], "data_offsets": [0, len(data)]}}).encode()
    path.write_bytes(struct.pack("<Q", len(header)) + header + data)


def test_a_column_of_bfloat16_holds_floats(tmp_path):
    scores = np.arange(50, dtype="f4") / 2
    tensors = {
        "emb": {"dtype": "F32", "shape": [50, 4], "data_offsets": [0, 800]},
        "score": {"dtype": "BF16", "shape": [50], "data_offsets": [800, 900]},
    }
    header, data = json.dumps(tensors).encode(), MATRIX.tobytes() + scores.view("u2")[1::2].tobytes()
    (path := tmp_path / "a.safetensors").write_bytes(struct.pack("<Q", len(header)) + header + data)
    assert read(path)["score"].to_pylist() == scores.tolist()


def vecs(path, dtype):
    path.write_bytes(b"".join(struct.pack("<i", 4) + row.astype(dtype).tobytes() for row in MATRIX))


ROWS = [{"emb": row} for row in MATRIX.tolist()]
WRITERS = {
    "half.npy": lambda path: np.save(path, MATRIX.astype("f2")),
    "fortran.npy": lambda path: np.save(path, np.asfortranarray(MATRIX.astype(">f8"))),
    "a.npz": lambda path: np.savez(path, emb=MATRIX, id=np.arange(50), model=np.array("clip")),
    "packed.npz": lambda path: np.savez_compressed(path, np.asfortranarray(MATRIX)),
    "a.fvecs": lambda path: vecs(path, "f4"),
    "a.bvecs": lambda path: vecs(path, "u1"),
    "a.fbin": lambda path: path.write_bytes(struct.pack("<II", 50, 4) + MATRIX.tobytes()),
    "a.safetensors": lambda path: safetensors(path, "F32", MATRIX.tobytes()),
    "bf16.safetensors": lambda path: safetensors(path, "BF16", MATRIX.view("u2")[:, 1::2].tobytes()),
    "savetxt.csv": lambda path: np.savetxt(path, MATRIX, delimiter=","),
    "numpy.csv": lambda path: path.write_text(
        ",emb\n" + "".join(f"{n},{row}\n" for n, row in enumerate(MATRIX))
    ),
    "list.json": lambda path: path.write_text(json.dumps(ROWS)),
    "milvus.json": lambda path: path.write_text(json.dumps({"rows": ROWS}, indent=2)),
    "a.jsonl.gz": lambda path: path.write_bytes(gzip.compress("\n".join(map(json.dumps, ROWS)).encode())),
} | dict.fromkeys(
    TABLES := ["a.parquet", "a.jsonl", "cell.csv", "wide.csv"],
    lambda path: write_rows(path, list(range(50)), MATRIX.tolist()),
)


@pytest.mark.parametrize("name", WRITERS)
@pytest.mark.parametrize("remote", [False, True])
def test_every_format_gives_the_same_rows(tmp_path, name, remote):
    path = tmp_path / name
    WRITERS[name](path)
    if remote:
        fsspec.filesystem("memory").pipe(str(path), path.read_bytes())
    source = open_source(f"memory://{tmp_path}" if remote else path, ReadOptions(row_numbers=True))
    rows, _ = source.read_all()
    assert source.expected_rows == 50
    assert source.schema == Schema(dim=4, vector_type="float16" if name == "half.npy" else "float32")
    assert rows[ID].to_pylist() == list(range(50))
    assert np.array_equal(to_matrix(rows[VECTOR]), MATRIX)


@pytest.mark.parametrize("name", WRITERS)
@pytest.mark.timeout(300)
@memory_cap()
def test_damaged_files_are_refused_by_name_or_read_soundly(tmp_path, name):
    path = tmp_path / name
    WRITERS[name](path)
    good = path.read_bytes()
    generator = np.random.default_rng(0)
    refused = 0
    for _ in range(150):
        data = bytearray(good[: generator.integers(len(good))] if generator.random() < 0.1 else good)
        for _ in range(generator.integers(1, 4)):
            # Headers and footers are where the lengths are.
            place = int(generator.choice([generator.integers(len(good)), *generator.integers(-300, 100, 2)]))
            data[place : place + 1] = bytes([generator.choice([*b'\0\xff\n",[{-9', generator.integers(256)])])
        path.write_bytes(data)
        try:
            rows = read(path, skip_bad_rows=generator.random() < 0.5)
        except BadRequest as error:
            assert name in str(error)
            refused += 1
        else:
            rows.validate(full=True)
            assert np.isfinite(to_matrix(rows[VECTOR])).all()
    assert refused


@pytest.mark.parametrize("name", TABLES)
def test_ids_come_back_unchanged(tmp_path, name):
    assert read(write_rows(tmp_path / name, ODD_IDS, MATRIX[:5].tolist()))[ID].to_pylist() == ODD_IDS


@pytest.mark.parametrize("name", TABLES)
@pytest.mark.parametrize("vector", [[1, np.nan, 1, 1], [np.inf] * 4, [1, None, 1, 1], None, [0] * 4, [1] * 5])
@pytest.mark.parametrize("row", [1, 49])
def test_a_bad_row_is_named_or_skipped(tmp_path, name, vector, row):
    vectors = MATRIX.tolist()
    vectors[row] = vector
    path = write_rows(tmp_path / name, [f"k{n}" for n in range(50)], vectors)
    with pytest.raises(BadRequest, match=f"{name}, row {row}\\b.*k{row}"):
        read(path)
    rows, skipped = open_source(path, ReadOptions(skip_bad_rows=True)).read_all()
    assert [(bad.file, bad.row) for bad in skipped] == [(str(path), row)]
    assert rows[ID].to_pylist() == [f"k{n}" for n in range(50) if n != row]
    assert np.array_equal(to_matrix(rows[VECTOR]), np.delete(MATRIX, row, axis=0))


def test_list_flavours_and_an_empty_shard(tmp_path):
    flavours = [pa.list_(pa.float64()), pa.large_list(pa.float32()), pa.list_(pa.float32(), 4)]
    for n, flavour in enumerate(flavours):
        table = pa.table({"_id": range(50), "emb": pa.array(MATRIX.tolist(), flavour), "tokens": [[1]] * 50})
        pq.write_table(table.slice(20 * n, 20), tmp_path / f"train-{5 * n}.parquet")
    pq.ParquetWriter(tmp_path / "train-1.parquet", table.schema).close()
    (tmp_path / "dataset_info.json").write_text("{}")
    assert read(tmp_path).to_pydict() == {ID: list(range(50)), VECTOR: MATRIX.tolist()}


def test_late_rows_decide_the_types_of_a_large_csv(tmp_path):
    lines = [f"{n},1,2,{n},{n}\n" for n in range(400_000)]
    lines[250_000:250_000] = ["\n", "5,1\n", "\n", ",,,,\n", "6,1,2,3,4,5\n"]
    (tmp_path / "a.csv").write_text("id,e0,e1,a,b\n" + "".join(lines) + "007,1,2,0.5,x\n")
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(source_module, "BATCH_BYTES", 1 << 20)
        source = open_source(tmp_path, ReadOptions(skip_bad_rows=True))
        rows, skipped = source.read_all()
    assert source.schema == Schema(dim=2, id_type="string", attributes={"a": "float64", "b": "string"})
    assert [bad.row for bad in skipped] == [250_000, 250_001]
    assert rows[ID].to_pylist() == [*map(str, range(400_000)), "007"]


CLEAN = "id,e0,e1,country,day,score,key\n1,0.5,2,NA,2024-01-31,1.5,007\n2,1,-3,é,,NA,12\n"


@pytest.mark.parametrize(
    "text",
    [
        CLEAN,
        "\ufeff" + CLEAN.replace("\n", "\r\n"),
        CLEAN.replace("\n", "\r"),
        CLEAN.replace(",", "\t"),
        CLEAN.replace(",", ", "),
        CLEAN.replace(",", ";").replace(".", ","),
        "\n\n" + CLEAN.replace("\n", "\n,,,,,,\n\n"),
        CLEAN.replace("\n", ",\n"),
        CLEAN.replace("\n2", "\n" + CLEAN.split("\n")[0] + "\n2"),
        CLEAN.replace("e0,e1", "e1,e0").replace("0.5,2", "2,0.5").replace("1,-3", "-3,1"),
    ],
)
def test_csv_as_people_save_it(tmp_path, text):
    (tmp_path / "a.csv").write_bytes(text.encode())
    assert read(tmp_path).to_pydict() == {
        ID: [1, 2],
        VECTOR: [[0.5, 2], [1, -3]],
        "country": ["NA", "é"],
        "day": [datetime.date(2024, 1, 31), None],
        "key": ["007", "12"],
        "score": [1.5, None],
    }


@pytest.mark.parametrize(
    ("name", "data", "message"),
    [
        ("a.csv", CLEAN.encode("utf-16"), "UTF-8"),
        ("a.csv", CLEAN.encode("latin-1"), "UTF-8"),
        ("a.csv", b"My title\n" + CLEAN.encode(), "first line must name the columns"),
        ("a.csv", b"id,e0,e2\n1,1,1\n", "number 2 where 1"),
        ("a.csv", b"id,a0,a1,b0,b1\n1,1,1,1,1\n", r"'a\*', 'b\*'"),
        ("a.csv", b'id,e0,e1,t\n1,1,1,"a\n2,1,1,b\n', "is never closed"),
        ("a.csv", b'id,v\n1,"[0.1 0.2 ... 0.9]"\n', "'...', not a number"),
        ("a.csv", b"id,e0,e1\n", "no rows"),
        ("a.csv", b"id,e0,e1\n1.23457E+18,1,1\n", "rounded IDs"),
        ("a.jsonl", b'{"id": 1, "v": [1.5]}\n{"id": 2, "v": [1', "line 2 is not JSON"),
        (
            "a.jsonl",
            b'{"id": 1, "v": [1.5]}\n{"id": 2, "v": [true]}',
            "row 1, ID '?2'?: .*not a list of numbers",
        ),
        ("a.jsonl", b'{"id": 1, "a": [1.5], "b": [2.5]}', "'a', 'b'"),
        pytest.param("a.jsonl", b'{"a":' * 100_000, "nested", id="deep"),
        ("a.fbin", struct.pack("<II", 2**32 - 1, 4), "cut short"),
        ("a.xlsx", b"", "must end in"),
    ],
)
def test_unclear_files_are_refused_with_the_cause(tmp_path, name, data, message):
    (tmp_path / name).write_bytes(data)
    with pytest.raises(BadRequest, match=message):
        read(tmp_path / name)


def test_pickles_are_never_loaded(tmp_path):
    np.save(tmp_path / "a.npy", np.array([[1.0], None], object))
    with pytest.raises(BadRequest, match="object"):
        read(tmp_path)


def test_json_keeps_large_integers_and_varying_keys(tmp_path):
    rows = [{"id": 2**64, "v": [1], "a": 1}, {"id": 5, "v": [2], "a": 0.5, "b": True, "c": {"d": 1}}]
    (tmp_path / "a.jsonl").write_text("\n\n".join(map(json.dumps, rows)))
    assert read(tmp_path).to_pydict() == {
        ID: [str(2**64), "5"],
        VECTOR: [[1], [2]],
        "a": [1, 0.5],
        "b": [None, True],
        "c.d": [None, 1],
    }


def test_text_takes_the_types_of_the_collection(tmp_path):
    (tmp_path / "a.csv").write_text("id,e0,e1,zip,n\n20,1,2,1.50,3.0\n")
    into = Schema(dim=2, id_type="string", attributes={"zip": "string", "n": "int64"})
    assert read(tmp_path, into).to_pylist() == [{ID: "20", VECTOR: [1, 2], "n": 3, "zip": "1.50"}]
    with pytest.raises(BadRequest, match="the collection has 3"):
        read(tmp_path, Schema(dim=3))


@pytest.mark.parametrize(
    "ids", [[*ODD_IDS, "=1+1", "'=x", "-5", " a", "NA", "id", "'a"], [3, -5, 2**63 - 1], []]
)
def test_files_of_ids(tmp_path, ids):
    id_type = "string" if "20" in ids else "int64"
    column = pa.array(ids, id_type)
    cells = escape_text(column).to_pylist() if id_type == "string" else ids
    pq.write_table(pa.table({"rank": range(len(ids)), "id": column}), tmp_path / "a.parquet")
    (tmp_path / "a.csv").write_text("rank,id\n" + "".join(f'0,"{cell}"\n' for cell in cells))
    (tmp_path / "b.csv").write_text("id\n" + "".join(f'"{cell}"\n' for cell in cells))
    (tmp_path / "a.jsonl").write_text("".join(json.dumps({"id": i, "gain": 1}) + "\n" for i in ids))
    (tmp_path / "a.txt").write_text("\ufeff" + "".join(f"{i}\r\n" for i in ids) + "\n")
    np.save(tmp_path / "a.npy", np.array(ids))
    for path in tmp_path.iterdir():
        assert read_ids(path, id_type).to_pylist() == ids, path


def test_ids_that_do_not_fit_are_refused(tmp_path):
    (tmp_path / "a.txt").write_text("1\n020\n")
    with pytest.raises(BadRequest, match=r"a\.txt.*'020'"):
        read_ids(tmp_path / "a.txt", "int64")
    (tmp_path / "a.csv").write_text("1\n2\n")
    with pytest.raises(BadRequest, match="named 'id'"):
        read_ids(tmp_path / "a.csv", "int64")


@pytest.mark.parametrize("row", ["0,5;1;1.250", "0.5;1;1,250"])
def test_a_number_that_may_have_a_thousands_mark_stays_text(tmp_path, row):
    (tmp_path / "a.csv").write_text(f"e0;e1;n\n{row}\n")
    assert read(tmp_path).to_pylist() == [{ID: 0, VECTOR: [0.5, 1], "n": row[-5:]}]
