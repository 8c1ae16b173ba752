"""Calls that are a little out of the way get an answer, or a refusal that names the cause."""

import subprocess

import numpy as np
import pandas as pd
import pytest

import medoid
from tests.client.helpers import PROGRAM, refusal, write_parquet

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
