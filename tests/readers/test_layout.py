import fsspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from medoid.errors import BadRequest, Conflict, NotFound
from medoid.readers import ReadOptions, open_source
from medoid.readers import source as source_module
from medoid.rows.schema import ID, VECTOR

SHARDS = [0, 1, 2, 10]
KEYS = [f"{shard}-{row}" for shard in SHARDS for row in range(30)]
VECTORS = [[shard + 1, row] for shard in SHARDS for row in range(30)]


@pytest.fixture
def laion(tmp_path):
    for folder in ("img_emb", "text_emb", "metadata"):
        (tmp_path / folder).mkdir()
    for index, shard in enumerate(SHARDS):
        part = slice(30 * index, 30 * index + 30)
        np.save(tmp_path / f"img_emb/img_emb_{shard}.npy", np.array(VECTORS[part], np.float16))
        np.save(tmp_path / f"text_emb/text_emb_{shard}.npy", -np.array(VECTORS[part], np.float16))
        # A column may be missing, empty and so typed by guess, or of another number type.
        variants = [{}, {"nsfw": [np.nan] * 30}, {"nsfw": ["no"] * 30, "w": [1] * 30}, {"w": [0.5] * 30}]
        columns = {name: pa.array(values, from_pandas=True) for name, values in variants[index].items()}
        table = pa.table({"key": KEYS[part], **columns})
        pq.write_table(table, tmp_path / f"metadata/metadata_{shard:04}.parquet", row_group_size=7)
    return tmp_path


def read(paths, **options):
    return open_source(paths, ReadOptions(**options)).read_all()[0]


def test_shards_pair_by_number(laion):
    for rows in [
        read(laion, vector_column="img_emb", id_column="key"),
        read(laion / "img_emb", id_column="key"),
        read([laion / "img_emb", laion / "metadata"], id_column="key"),
        read(f"{laion}/img_emb/*.npy", metadata=str(laion / "metadata"), id_column="key"),
    ]:
        assert rows.to_pydict() == {
            ID: KEYS,
            VECTOR: VECTORS,
            "nsfw": [None] * 60 + ["no"] * 30 + [None] * 30,
            "w": [None] * 60 + [1] * 30 + [0.5] * 30,
        }


def test_choices_are_named(laion):
    with pytest.raises(BadRequest, match="'img_emb', 'text_emb'"):
        read(laion, id_column="key")
    with pytest.raises(BadRequest, match="cannot be told apart"):
        read(f"{laion}/**/*.npy", id_column="key")
    with pytest.raises(BadRequest, match=r"--id-column.*'key'.*--id-from-path"):
        read(laion / "img_emb")
    with pytest.raises(NotFound, match="nowhere"):
        read(laion / "nowhere")


@pytest.mark.parametrize(
    ("lost", "named"),
    [
        ("metadata/metadata_0002.parquet", "img_emb_2.npy"),
        ("img_emb/img_emb_10.npy", "metadata_0010.parquet"),
    ],
)
def test_a_missing_partner_is_refused(laion, lost, named):
    (laion / lost).unlink()
    with pytest.raises(BadRequest, match=f"{named} has no"):
        open_source(laion / "img_emb", ReadOptions(id_column="key"))


def test_unequal_row_counts_are_refused(laion):
    np.save(laion / "img_emb/img_emb_1.npy", np.ones((29, 2), np.float16))
    with pytest.raises(BadRequest, match=r"img_emb_1.npy has 29 rows, but .*metadata_0001.parquet has 30"):
        open_source(laion / "img_emb", ReadOptions(id_column="key"))


def test_a_clash_of_types_names_both_files_and_the_way_out(laion):
    pq.write_table(pa.table({"key": KEYS[:30], "nsfw": [1] * 30}), laion / "metadata/metadata_0000.parquet")
    with pytest.raises(Conflict, match=r"0000.parquet.*'nsfw'.*0002.parquet.*--attributes"):
        read(laion / "img_emb", id_column="key")
    assert read(laion / "img_emb", id_column="key", attributes=["w"]).column_names == [ID, VECTOR, "w"]


def test_ids_from_paths_do_not_depend_on_the_other_files(laion):
    whole = read(laion / "img_emb", id_from_path="v1")
    one = read(laion / "img_emb/img_emb_10.npy", id_from_path="v1")
    assert one[ID].to_pylist() == whole[ID].to_pylist()[90:] == [f"v1/img_emb_10/{n}" for n in range(30)]
    assert one["key"].to_pylist() == KEYS[90:]
    assert read(laion / "img_emb", row_numbers=True)[ID].to_pylist() == list(range(120))


def test_datacomp_pairs_by_name(tmp_path):
    for n, stem in enumerate(["0a7f", "b7", "c3e7"], 1):
        np.savez(tmp_path / f"{stem}.npz", l14_img=np.full((2, 3), n, "f2"), b32_img=np.ones((2, 2), "f2"))
        pq.write_table(pa.table({"uid": [f"{n}a", f"{n}b"]}), tmp_path / f"{stem}.parquet")
    with pytest.raises(BadRequest, match="'l14_img', 'b32_img'"):
        read(tmp_path)
    rows = read(tmp_path, vector_column="l14_img").to_pylist()
    assert rows == [{ID: f"{n}{row}", VECTOR: [n] * 3} for n in (1, 2, 3) for row in "ab"]


def test_batches_repeat_until_a_file_changes(laion, monkeypatch):
    monkeypatch.setattr(source_module, "BATCH_BYTES", 600)

    def opened():
        return open_source(laion / "img_emb", ReadOptions(id_column="key"))

    first, second = opened(), opened()
    assert first.fingerprint == second.fingerprint
    assert list(first.batches(2)) == list(second.batches(2))
    assert [len(batch.rows) for batch in first.batches(2)] == [8, 8, 8, 6]
    np.save(laion / "img_emb/img_emb_2.npy", np.ones((30, 2), np.float32))
    assert opened().fingerprint != first.fingerprint


def test_an_import_that_release_0_4_0_began_is_resumed():
    fsspec.filesystem("memory").pipe("/old/a.csv", b"id,e0,e1\n1,0.5,1.5\n")
    for options in ReadOptions(), ReadOptions(as_given=True, is_share=True):
        assert open_source("memory://old/a.csv", options).fingerprint == "a4296d67918fe8ef"
