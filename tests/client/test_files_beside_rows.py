"""Files of entries, of IDs and of rows to match against, with a cluster."""

import os
from pathlib import Path

import pandas as pd
import pyarrow.parquet as pq
import pytest

import medoid
from tests.client.helpers import cli, refusal
from tests.readers.saving import IDS, NAMES, ROWS, X, npy, parquet

pytestmark = pytest.mark.simulated


@pytest.fixture
def rows(client, name, tmp_path, monkeypatch):
    """They take their IDs from `key`, and have an attribute `id`."""
    monkeypatch.chdir(tmp_path)
    parquet("rows.parquet", key=IDS, id=IDS[::-1], img=ROWS, txt=(-X).tolist())
    client.import_files(name, "rows.parquet", id_column="key", vector_column="img")
    return client.collection(name)


@pytest.fixture(params=["collection", "files"])
def match(request, rows):
    files = "--from", "rows.parquet", "--id-column", "key", "--vector-column", "img"
    return ("match", rows.name) if request.param == "collection" else ("match", *files)


def test_entries_are_not_joined_by_a_column_that_gave_no_ids(client, rows, name):
    parquet("flags.parquet", key=IDS, id=IDS[::-1], unsafe=[True] * 4 + [False] * 8)
    command = "import", f"{name}-flags", "flags.parquet", "--annotates", name
    assert "--id-column" in refusal(*command)
    cli(*command, "--id-column", "key")
    assert sorted(rows.select(12, with_=f"{name}-flags", where="unsafe").ids) == IDS[:4]


def test_a_series_of_labels_erases_no_entry(rows, name):
    labels = rows.annotate(f"{name}-labels")
    labels.insert(IDS, label=1)
    series = pd.Series(IDS[:2], pd.Index(IDS[2:4], name="id"), name="label")
    for only_ids in series, {"id": IDS}:
        with pytest.raises(medoid.BadRequest, match="no column of values"):
            labels.insert(only_ids)
    labels.insert(series.reset_index())
    assert sorted(rows.select(12, with_=labels.name, where="label = 1").ids) == IDS[:2] + IDS[4:]


def test_a_match_spares_the_metadata_of_what_it_looks_for(match):
    npy("test.npy", X[:3])
    parquet("test.parquet", id=NAMES[:3])
    before, command = Path("test.parquet").read_bytes(), (*match, "--against", "test.npy", "--above", 0.999)
    assert "also an input" in refusal(*command, "--out", "test.parquet")
    assert Path("test.parquet").read_bytes() == before
    cli(*command, "--out", "leaks.parquet")
    assert pq.read_table("leaks.parquet").sort_by("id")["nearest"].to_pylist() == NAMES[:3]


def test_the_options_name_the_columns_to_match_against(match):
    parquet("test.parquet", key=NAMES[:3], img=ROWS[:3], txt=ROWS[3:6])
    columns = () if "--from" in match else ("--id-column", "key", "--vector-column", "img")
    cli(*match, *columns, "--against", "test.parquet", "--above", 0.999, "--out", "leaks.parquet")
    leaks = pq.read_table("leaks.parquet").sort_by("id").to_pydict()
    assert (leaks["id"], leaks["nearest"]) == (IDS[:3], NAMES[:3])
    parquet("plain.parquet", emb=ROWS[:1])
    assert cli(*match, "--against", "plain.parquet", "--above", 0.999).out.split() == [str(IDS[0])]


def test_a_replaced_row_is_not_matched(match):
    parquet("test/part-0.parquet", id=NAMES[:6], emb=ROWS[:6])
    parquet("test/part-1.parquet", id=NAMES[5:6], emb=ROWS[6:7])
    found = cli(*match, "--against", "./test", "--above", 0.999).out
    assert sorted(map(int, found.split())) == [*IDS[:5], IDS[6]]


def test_a_match_that_finds_no_leak_stops_no_pipeline(rows):
    rows.match(-X[:1], above=0.999).write("leaks.csv")
    assert rows.select(3, exclude="leaks.csv").ids == rows.select(3).ids
    assert rows.delete("leaks.csv").rows == 0
    os.truncate("leaks.csv", 0)
    with pytest.raises(medoid.BadRequest, match="holds no ID"):
        rows.delete("leaks.csv")
