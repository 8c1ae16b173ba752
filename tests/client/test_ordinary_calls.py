"""Calls that are a little out of the way get an answer, or a refusal that names the cause."""

import subprocess

import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import medoid
from tests.client.helpers import PROGRAM, cli, refusal, write_parquet
from tests.support.bare_http import answered

X = np.random.default_rng(0).normal(size=(20, 8)).astype(np.float32)
WIDE = [f"probability_that_the_picture_shows_class_{number:03}" for number in range(200)]


@pytest.fixture
def wide(client, name):
    (collection := client.create_collection(name, 8)).insert(range(20), X, **dict.fromkeys(WIDE, 1))
    return collection


def test_an_empty_list_of_files_is_refused(client, name):
    with pytest.raises(medoid.BadRequest, match="files to read is empty"):
        medoid.Points.read([])
    with pytest.raises(medoid.BadRequest, match="files to read is empty"):
        client.import_files(name, [])


def test_attributes_may_be_a_frame_and_columns_numpys_text():
    frame = pd.DataFrame({"label": range(20)})
    result = medoid.select(X, 2, attributes=frame, columns=list(np.array(["label"])))
    assert result.columns == {"label": result.ids}
    with pytest.raises(medoid.BadRequest, match="0 cannot name an attribute"):
        medoid.select(X, 2, attributes=pd.DataFrame(X))


def test_describe_takes_more_columns_than_one_collection_may_have(wide):
    scores = {f"score{number}": 2 for number in range(100)}
    wide.annotate("scores").insert(range(20), **scores)
    assert wide.describe(with_=None).attributes.keys() == set(WIDE)
    joined = wide.describe(with_="scores").attributes
    assert {name: each.max for name, each in joined.items()} == dict.fromkeys(WIDE, 1) | scores


def test_a_copy_of_an_annotation_is_refused_as_such(client, name):
    client.create_collection(name, 8).annotate("notes")
    assert "is an annotation of" in refusal("collection", "copy", "notes", "more-notes")


def test_a_stdout_that_was_never_open_is_a_closed_one(tmp_path):
    rows = write_parquet(tmp_path / "rows.parquet", X)
    command = ["sh", "-c", '"$0" select -k 3 --from "$1" >&-', PROGRAM, rows]
    assert subprocess.run(command, check=False).returncode == 141


def test_a_finished_job_gives_as_many_columns_as_select_does(client, wide):
    job = client.job(wide.select(2).job)
    assert list(job.result(columns=WIDE).columns) == WIDE


@pytest.mark.parametrize("frame", [pa.table, pl.DataFrame])
def test_attributes_may_be_any_table(frame):
    result = medoid.select(X, 2, attributes=frame({"label": range(20)}), columns=["label"])
    assert result.columns == {"label": result.ids}
    with pytest.raises(medoid.BadRequest, match="attributes must be"):
        medoid.select(X, 2, attributes=[1, 2])


def test_numpys_values_and_none_are_taken_as_options(client, name, tmp_path):
    assert medoid.dedup(X, 0.9, partitions=np.int64(2), placement_key=np.int64(3)).partitions == 2
    rows = write_parquet(tmp_path / "rows.parquet", X, label=range(20))
    assert medoid.Points.read(rows, placement_key=None).select(3).ids == medoid.select(X, 3).ids
    client.import_files(name, rows)
    client.export(name, tmp_path / "out", columns=list(np.array(["label"])))
    assert pq.read_table(tmp_path / "out").column_names == ["id", "label"]


def test_given_where_may_be_several_filters(wide):
    expected = medoid.select(X, 3, given=[2, 3, 4]).ids
    for rows in medoid.Points(X), wide:
        assert rows.select(3, given_where=["id < 5", "id > 1"]).ids == expected


@pytest.mark.parametrize("ending", ["parquet", "csv"])
def test_a_match_that_finds_nothing_is_an_annotation_of_no_row(client, wide, name, tmp_path, ending):
    wide.match(-X[:1], above=0.999).write(path := tmp_path / f"leaks.{ending}")
    cli("import", leaks := f"leaks-{ending}", path, "--annotates", name)
    assert wide.select(2, with_=leaks, where="nearest is null and similarity is null").points == 20


def test_an_export_of_no_row_is_refused_over_http_and_a_part_of_one_is_no_list(cluster, wide, name, tmp_path):
    path = f"collections/{name}/snapshots/{wide.snapshot('v1').name}/export?where=id"
    assert len(pq.read_table(pa.BufferReader(answered(cluster, "GET", f"{path}=7").data))) == 1
    refused = answered(cluster, "GET", f"{path}=70")
    assert (refused.status, "matches no row" in refused.json()["error"]) == (400, True)
    (part := tmp_path / "part.parquet").write_bytes(answered(cluster, "GET", f"{path}=70&partition=0").data)
    with pytest.raises(medoid.BadRequest, match="holds no ID"):
        wide.select(2, exclude=part)
