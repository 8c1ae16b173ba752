"""An unfinished import of an annotation's files does not bring back a purged row's ID."""

from functools import partial

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from tests.support.annotating import begin_purge
from tests.support.importing import column, left_unfinished, sending_no_part

pytestmark = pytest.mark.simulated


@pytest.fixture(scope="module")
def cluster(start_shared_cluster):
    return start_shared_cluster(nodes=3, coordinators=1)


@pytest.fixture
def rows(client, name):
    (collection := client.create_collection(name, 4)).insert(range(4), np.eye(4, dtype="f4"))
    return collection


@pytest.fixture
def load(client, name, rows, tmp_path):
    pq.write_table(pa.table({"id": [0, 1, 2], "representative": [0, 1, 3]}), file := tmp_path / "a.parquet")
    return partial(client.import_files, f"{name}-notes", file, annotates=name)


def stop(load):
    with left_unfinished(), sending_no_part():
        load()


_BY_VALUE = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a bar looks only at an entry's ID")


@pytest.mark.parametrize(
    ("purged", "left"), [(1, {0: 0, 2: 3}), pytest.param(3, {0: 0, 1: 1}, marks=_BY_VALUE)]
)
def test_an_entry_that_it_had_yet_to_write_is_left_out(client, steward, rows, load, purged, left):
    stop(load)
    begin_purge(rows, [purged])
    steward.until()
    done = load()
    assert (done.rows, column(client.collection(done.collection), "representative")) == (3, left)


def test_an_import_that_began_after_the_purge_writes_all_its_entries(client, steward, rows, load):
    begin_purge(rows, [1])
    stop(load)
    steward.until()
    assert column(client.collection(load().collection), "representative") == {0: 0, 1: 1, 2: 3}
