"""IDs must tell the rows of a command apart, and row numbers must not pass for a frame's index."""

import numpy as np
import pandas as pd
import pytest

from medoid.errors import BadRequest
from medoid.rows.schema import ID, VECTOR
from tests.client.helpers import cli_json, refusal
from tests.readers.saving import NAMES, NUMBERS, ROWS, X, arrow, jsonl, made, npy, parquet, read, table

pytestmark = pytest.mark.usefixtures("in_own_folder")

SAVERS = {
    "parquet": lambda path, ids, rows: parquet(path, id=ids, emb=rows),
    "arrow": lambda path, ids, rows: arrow(path, id=ids, emb=rows),
    "csv": lambda path, ids, rows: table(path, [("id", "emb"), *zip(ids, rows, strict=True)]),
    "jsonl": lambda path, ids, rows: jsonl(path, {"ids": ids, "emb": rows}),
    "npz": lambda path, ids, rows: np.savez(made(path), id=ids, emb=rows),
    "npy": lambda path, ids, rows: (npy(path, rows), parquet(path.replace(".npy", ".parquet"), id=ids)),
}


@pytest.mark.parametrize("ending", SAVERS)
@pytest.mark.parametrize("ids", [NUMBERS[:6], NAMES[:6]], ids=["numbers", "texts"])
def test_shards_that_each_count_from_the_start_are_refused(ending, ids):
    paths = [f"d/part-{n}.{ending}" for n in range(2)]
    SAVERS[ending](paths[0], ids, ROWS[:6])
    SAVERS[ending](paths[1], ids[::-1], ROWS[6:])
    for path in "d", f"d/*.{ending}", paths:
        with pytest.raises(BadRequest, match=r"part-0.* would lose 100% .*--as-given"):
            read(path)
        assert read(path, as_given=True)[VECTOR] == ROWS


@pytest.mark.parametrize("ending", SAVERS)
def test_one_file_whose_rows_share_their_ids_is_refused(ending):
    SAVERS[ending](f"d/a.{ending}", [n // 2 for n in NUMBERS], ROWS)
    with pytest.raises(BadRequest, match="would lose 50%"):
        read()


def test_a_short_last_shard_that_counts_from_the_start_is_refused():
    vectors = np.random.default_rng(0).normal(size=(110, 6)).tolist()
    parquet("d/part-0.parquet", id=range(100), emb=vectors[:100])
    parquet("d/part-1.parquet", id=range(10), emb=vectors[100:])
    with pytest.raises(BadRequest, match="would lose 10%"):
        read()
    parquet("d/part-1.parquet", id=range(10), emb=vectors[:10])
    assert len(read()[ID]) == 110


@pytest.mark.parametrize("form", ["d/part-0000{}-1a2b3c4{}-c000.parquet", "d/n={}/part-0{:.0}.parquet"])
def test_the_shards_of_spark_and_hive_are_one_path_when_a_shell_names_them(form):
    paths = [form.format(0, "a"), form.format(1, "b")]
    for number, path in enumerate(paths):
        parquet(path, id=NUMBERS[:6], emb=ROWS[number::2])
    with pytest.raises(BadRequest, match="would lose 100%"):
        read(paths)


def test_corrections_and_copies_are_read():
    parquet("d/0.parquet", id=NUMBERS, emb=ROWS)
    parquet("d/1.parquet", id=NUMBERS[1:3], emb=ROWS[3:5])
    assert len(read()[ID]) == 14
    parquet("d/1.parquet", id=NUMBERS, emb=ROWS)
    assert len(read()[ID]) == 24
    parquet("d/1.parquet", id=NUMBERS, emb=(-X).tolist())
    assert read(["d", "d/1.parquet"], as_given=True)[VECTOR][12:] == (-X).tolist()


def written_twice(stems):
    paths = [f"d/{stem}.parquet" for stem in stems.split()]
    parquet(paths[0], id=NUMBERS, emb=ROWS)
    parquet(paths[1], id=NUMBERS, emb=(-X).tolist())
    return paths


@pytest.mark.parametrize(
    "stems", ["emb_0 emb_1", "0 1", "emb0 emb7", "a-1 a-2", "a01 a02", "0/emb 1/emb", "0/part-0 1/part-0"]
)
def test_counted_files_that_restart_their_ids_are_refused_when_named(stems):
    paths = written_twice(stems)
    with pytest.raises(BadRequest, match="would lose 100%"):
        read(paths)
    assert len(read(paths, as_given=True)[ID]) == 24
    parquet(paths[1], id=NUMBERS[10:], emb=ROWS[:2])
    assert len(read(paths)[ID]) == 14


@pytest.mark.parametrize(
    "stems",
    ["old new", "day1 day2", "v0 v1", "v1.0 v1.2", "a_0_try1 a_0_try2", "2024-01-01 2024-02-11", "v1/0 v2/0"],
)
def test_a_later_path_replaces_every_row_of_an_earlier_one_only_as_given(stems):
    with pytest.raises(BadRequest, match="would lose 100%"):
        read(paths := written_twice(stems))
    assert read(paths, as_given=True)[VECTOR][12:] == (-X).tolist()


def test_a_sample_of_the_ids_is_enough(monkeypatch):
    monkeypatch.setattr("medoid.readers.repeats._SAMPLE", 200)
    vectors = np.random.default_rng(0).normal(size=(2, 1000, 6))
    np.savez(made("d/0.npz"), id=np.arange(1000), emb=vectors[0])
    np.savez("d/1.npz", id=np.arange(950, 1950), emb=vectors[1])
    assert len(read()[ID]) == 2000
    np.savez("d/1.npz", id=np.arange(1000), emb=vectors[1])
    with pytest.raises(BadRequest, match="would lose 100%"):
        read()


@pytest.mark.simulated
def test_an_import_is_refused_before_it_writes(client, name):
    for number in range(2):
        parquet(f"d/{number}.parquet", id=NUMBERS[:6], emb=ROWS[number::2])
    assert "would lose" in refusal("import", name, "d")
    assert name not in [each.name for each in client.collections()]
    assert cli_json("import", name, "d", "--as-given")["replaced"] == 6


FRAME_SAVERS = {
    "parquet": pd.DataFrame.to_parquet,
    "feather": pd.DataFrame.to_feather,
    "csv": pd.DataFrame.to_csv,
}


@pytest.mark.parametrize("ending", FRAME_SAVERS)
@pytest.mark.parametrize("kept", [[0, 1, 5, 7], slice(3, None), NUMBERS[::-1]], ids=str)
@pytest.mark.parametrize("is_metadata", [False, True])
def test_a_filtered_frame_is_refused_as_in_python(ending, kept, is_metadata):
    frame = pd.DataFrame({"name": NAMES} if is_metadata else {"emb": ROWS}).iloc[kept]
    FRAME_SAVERS[ending](frame, made(f"d/a.{ending}"))
    if is_metadata:
        npy("d/a.npy", X[kept])
    column = "Unnamed: 0" if ending == "csv" else "__index_level_0__"
    with pytest.raises(BadRequest, match=f"not the row numbers.*--id-column '{column}'"):
        read()
    assert read(id_column=column)[ID] == frame.index.to_list()
    assert read(as_given=True)[ID] == NUMBERS[: len(frame)]


@pytest.mark.parametrize("ending", FRAME_SAVERS)
@pytest.mark.parametrize(("index", "ids"), [(NUMBERS, NUMBERS), (NUMBERS[:6] * 2, NUMBERS), (NAMES, NAMES)])
def test_an_index_of_row_numbers_or_texts_is_clear(ending, index, ids):
    frame = pd.DataFrame({"emb": ROWS}, index)
    for number, part in enumerate([frame[:6], frame[6:]]):
        FRAME_SAVERS[ending](part, made(f"d/{number}.{ending}"))
    assert read() == {ID: ids, VECTOR: ROWS}
