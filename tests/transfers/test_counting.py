"""What a transfer keeps counts against its team."""

import asyncio

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from medoid.catalog.usage import LEDGER
from medoid.rows.schema import from_matrix

pytestmark = pytest.mark.simulated


@pytest.fixture(scope="module")
def cluster(start_shared_cluster):
    return start_shared_cluster(nodes=3, coordinators=1)


def test_its_list_of_bad_rows_is_counted(cluster, steward, client, name, shared):
    async def counted():
        async with cluster.etcd() as store:
            return (await LEDGER.get(store, "")).record.held["jobs"]["admin"]

    ids = [f"{number:0200}" for number in range(5000)]
    table = pa.table({"id": ids, "emb": from_matrix(np.eye(len(ids), 8, dtype=np.float32))})
    pq.write_table(table, shared / "a.parquet")
    assert client.import_files(name, shared, read_by="nodes", on_bad_row="skip").rows == 8
    steward.do("expire")
    assert asyncio.run(counted()) > 3 * 200 * 4992
