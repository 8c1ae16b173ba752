"""No column, list or spelling silently stands in for another."""

import duckdb
import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import medoid
from medoid.errors import BadRequest
from tests.support.importing import by_either, column

pytestmark = pytest.mark.simulated

VECTORS = np.random.default_rng(0).normal(size=(200, 16)).astype("f4")


def month(first):
    """`key` is unique, and `id` starts again each month."""
    return pd.DataFrame(
        {"key": range(first, first + 10), "id": range(10), "v": first, "emb": list(VECTORS[:10])}
    )


def values(points, name):
    return points.select(len(points), columns=[name]).to_arrow()[name].to_pylist()


@by_either
@pytest.mark.parametrize("attributes", [None, ["v"]], ids=["an attribute", "left out"])
def test_a_column_that_gave_no_ids_so_far_must_be_named(client, name, tmp_path, read_by, attributes):
    client.allow_location(f"file://{tmp_path}", team="admin")
    for first in 0, 10:
        month(first).to_parquet(tmp_path / f"{first}.parquet")
    client.import_files(name, tmp_path / "0.parquet", id_column="key", attributes=attributes)
    scores = (rows := client.collection(name)).annotate(f"{name}-scores")
    for write in (
        lambda: client.import_files(name, tmp_path / "10.parquet", read_by=read_by),
        lambda: rows.insert(month(10)),
        lambda: scores.insert(month(10).drop(columns="emb")),
    ):
        with pytest.raises(BadRequest, match="from 'key' so far"):
            write()
    client.import_files(name, tmp_path / "10.parquet", id_column="key", read_by=read_by)
    assert column(rows) == {key: key // 10 * 10 for key in range(20)}


@pytest.mark.parametrize("has_keys", [True, False])
def test_a_frame_to_match_is_read_as_the_rows_were(has_keys):
    train = pd.DataFrame({"key": np.arange(1000, 1200), "emb": list(VECTORS), "other": list(VECTORS[::-1])})
    test = train[:3].assign(key=[7, 8, 9]).drop(columns=[] if has_keys else ["key", "other"])
    found = medoid.match(train, test, id_column="key", vector_column="emb", above=0.99).to_arrow()
    assert found.sort_by("id")["nearest"].to_pylist() == ([7, 8, 9] if has_keys else [0, 1, 2])


def test_rows_of_a_set_count_although_their_ids_repeat(tmp_path):
    ids, vectors = [*range(50, 53), *range(100)], [*VECTORS[:3], *-VECTORS[100:]]
    pq.write_table(pa.table({"id": ids, "emb": vectors}), file := tmp_path / "sets.parquet")
    points = medoid.Points(VECTORS[:100])
    assert sorted(points.select(100, avoid_from=file, avoid_threshold=0.99).ids) == [*range(3, 100)]


def test_a_named_index_is_not_numbered_anew(tmp_path):
    frame = pd.DataFrame({"emb": list(VECTORS)}).rename_axis("image")
    frame.to_parquet(tmp_path / "in order.parquet")
    frame.sample(frac=1, random_state=0).to_parquet(file := tmp_path / "shuffled.parquet")
    with pytest.raises(BadRequest, match="--id-column 'image'"):
        medoid.Points.read(file)
    assert len(medoid.Points.read(tmp_path / "in order.parquet")) == 200
    assert medoid.Points(VECTORS).select(1, represent_from=file).ids == medoid.Points(VECTORS).select(1).ids


@pytest.mark.parametrize("count", [200, 20])
def test_an_array_that_is_named_has_the_ids_beside_it(tmp_path, count):
    np.save(tmp_path / "vectors.npy", VECTORS)
    np.savetxt(tmp_path / "ids.txt", np.arange(count) + 1000, fmt="%d")
    picks = medoid.Points.read(tmp_path / "vectors.npy").select(200).ids
    assert sorted(picks) == [each + 1000 * (count == 200) for each in range(200)]
    made = medoid.Points.read(tmp_path / "vectors.npy", id_from_path="p")
    assert not made.schema.attributes, "it would no longer be the file that an import knows"


def test_labels_with_commas_are_not_merged_as_numbers(tmp_path):
    lines = (f"{at}\t{label}\t{VECTORS[at].tolist()}\n" for at, label in enumerate(["2,1", "2,10", "4"]))
    (file := tmp_path / "rows.tsv").write_text("id\tclasses\temb\n" + "".join(lines))
    with pytest.raises(BadRequest, match="one number or two versions"):
        medoid.Points.read(file)
    assert sorted(values(medoid.Points.read(file, types={"classes": "string"}), "classes")) == [
        "2,1",
        "2,10",
        "4",
    ]


def test_json_numbers_beside_texts_are_not_respelled_as_versions(tmp_path):
    rows = enumerate(["1.1", "1.10", '"1.2.3"'])
    lines = (f'{{"id": {at}, "version": {each}, "emb": {VECTORS[at].tolist()}}}\n' for at, each in rows)
    (file := tmp_path / "rows.jsonl").write_text("".join(lines))
    with pytest.raises(BadRequest, match="put them in quotes"):
        medoid.Points.read(file, types={"version": "string"})


def test_an_empty_text_in_a_folders_name_is_no_null(tmp_path):
    rows = pa.table({"id": range(3), "emb": list(VECTORS[:3]), "license": ["cc", "", None]})
    pq.write_to_dataset(rows, tmp_path, partition_cols=["license"])
    assert set(values(medoid.Points.read(tmp_path), "license")) == {"cc", "", None}


def test_a_table_with_no_rows_is_no_list(client, name, tmp_path):
    (rows := client.create_collection(name, 16)).insert(np.arange(200), VECTORS)
    pq.write_table(pa.table({"id": pa.array([], pa.int64())}), file := tmp_path / "takedown.parquet")
    for use in lambda: rows.delete(file, purge=True), lambda: rows.select(1, exclude=file):
        with pytest.raises(BadRequest, match="holds no ID"):
            use()
    assert rows.delete(file, purge=True, allow_unmatched=True).rows == 0


def test_a_relation_of_duckdb_is_a_table():
    with pytest.raises(BadRequest):
        medoid.Points(VECTORS).select(5, exclude=duckdb.sql("select range as id from range(190)"))
    rows = pa.table({"id": range(200), "emb": list(VECTORS)})
    assert len(medoid.Points(duckdb.from_arrow(rows))) == 200
