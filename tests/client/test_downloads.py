"""What is fetched from a cluster comes whole, and as it was asked for."""

import itertools

import numpy as np
import pyarrow as pa
import pytest

import medoid
from medoid.api.headers import SKIP

pytestmark = pytest.mark.simulated

X = np.random.default_rng(0).normal(size=(20_000, 4)).astype("f4")


@pytest.fixture
def collection(client, name):
    collection = client.create_collection(name, 4, partitions=2)
    collection.insert(np.arange(len(X)), X, a=X[:, 0], b=X[:, 1], **{"a,b": X[:, 2]})
    collection.snapshot("v1")
    return collection


class OneBatch:
    """A stream whose connection is cut after every batch."""

    def __init__(self, reply):
        self._reader = pa.RecordBatchStreamReader(reply)
        self.schema = self._reader.schema

    def __iter__(self):
        for batch in itertools.islice(self._reader, 1):
            yield batch
            raise ConnectionResetError


def test_a_download_ends_however_often_it_is_cut(collection, monkeypatch):
    job = collection.submit(3, snapshot="v1")
    job.wait()
    for fetch in job.assignments, lambda: collection.read_rows("v1"), lambda: collection.read_rows("v1", 1):
        whole = list(fetch())
        assert len(whole) > 2
        with monkeypatch.context() as patch:
            patch.setattr(pa.ipc, "open_stream", OneBatch)
            assert pa.concat_tables(fetch()) == pa.concat_tables(whole)


def test_a_stream_starts_at_any_row(cluster, collection):
    def lines(skip):
        path = f"/v1/collections/{collection.name}/snapshots/v1/rows"
        return cluster.transport().request("GET", path, headers={SKIP: str(skip)}).data.splitlines()

    whole, first = lines(0), sum(map(len, collection.read_rows("v1", 0)))
    for skip in 1, first, first + 1, len(X), len(X) + 1:
        assert lines(skip) == whole[skip:]
    with pytest.raises(medoid.BadRequest, match=SKIP):
        lines(-1)


def test_a_name_with_a_comma_is_one_column(collection):
    result = collection.submit(3, snapshot="v1").wait(columns=["a,b"])
    assert {name: list(values) for name, values in result.columns.items()} == {"a,b": list(X[result.ids, 2])}


def test_columns_may_come_from_an_iterator(collection):
    assert list(collection.submit(3, snapshot="v1").wait(columns=iter(["a", "b"])).columns) == ["a", "b"]
