"""A collection that was stored in the middle of a split opens whole."""

import json

import pyarrow as pa
import pytest

from tests.golden import folder, split
from tests.support.stored import reopen

pytestmark = pytest.mark.simulated


def test_every_snapshot_keeps_its_rows_digest_and_partitions(start_cluster):
    collection = reopen(start_cluster(nodes=folder.NODES), split.FOLDER).client().collection("grown")
    digests = json.loads((split.FOLDER / "digests.json").read_text())
    assert {each.name: each.digest for each in collection.snapshots()} == digests
    assert [each.partitions for each in collection.snapshots()] == [1, 2, 8]
    for snapshot, rows in split.expected_rows():
        name = snapshot or collection.snapshot().name
        table = pa.concat_tables(collection.read_rows(name))
        assert dict(zip(table["$id"].to_pylist(), table["$vector"].to_pylist(), strict=True)) == rows
        assert collection.select(1, snapshot=name).points == len(table) == len(rows)
