"""The limits on attributes and on unfinished imports hold together."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from medoid.catalog.backups import read_collections
from medoid.errors import TooLarge
from tests.data.helpers import coordinator

pytestmark = pytest.mark.simulated

NAMES = [f"{number:03}_{'語' * 252}" for number in range(256)]
STOPPED = 26


class Stopped(Exception):
    pass


def stop(state):
    if state.rows:
        raise Stopped


async def test_unfinished_imports_whose_records_pass_one_reply_hold_nothing_up(cluster, tmp_path):
    def shard(number):
        columns = {"id": [number], "vector": [np.float32([number, 1])]} | dict.fromkeys(NAMES, (0.5,))
        pq.write_table(pa.table(columns), path := tmp_path / f"{number}.parquet")
        return path

    client = cluster.client()
    client.import_files("wide", shard(0))
    for number in range(1, STOPPED + 1):
        with pytest.raises(Stopped):
            client.import_files("wide", shard(number), progress=stop)
    points = client.collection("wide")
    points.insert([100], [[1.0, 0.0]])
    assert points.snapshot("first", partial=True).rows == 2
    client.import_files("wide", tmp_path / "1.parquet")
    assert sorted(points.select(3).ids) == [0, 1, 100]
    async with coordinator(cluster) as data:
        (saved,) = await read_collections(data.context.etcd)
    assert len(saved.imports) == len(points.imports()) == STOPPED - 1


@pytest.mark.xfail(strict=True, raises=TooLarge, reason="the import's record has each name several times")
def test_the_longest_names_that_are_allowed_can_be_imported(cluster, tmp_path):
    names = [chr(0x20000 + number) * 256 for number in range(256)]
    columns = {"id": [0], "vector": [np.float32([0, 1])]} | dict.fromkeys(names, (0.5,))
    pq.write_table(pa.table(columns), path := tmp_path / "a.parquet")
    assert cluster.client().import_files("widest", path).rows == 1
