"""A node searches for a long list of IDs a range at a time."""

import numpy as np
import pytest

from medoid.node import segments
from medoid.storage.sorted_rows import SortedRows

pytestmark = pytest.mark.simulated


@pytest.mark.parametrize("at_once", [3, 40])
def test_deletes_and_purges_find_the_same_in_ranges(start_cluster, world, monkeypatch, at_once):
    searched, keys_with = [], SortedRows.keys_with
    with world.everywhere():
        monkeypatch.setattr(segments, "_SEARCHED_AT_ONCE", at_once)
    rows = start_cluster(nodes=4, coordinators=1).client().create_collection("rows", 2, partitions=2)
    for name, ids in ("first", range(600)), ("second", range(300, 900)):
        rows.insert(ids, np.ones((len(ids), 2)))
        rows.snapshot(name)
    with world.everywhere():
        monkeypatch.setattr(
            SortedRows, "keys_with", lambda *both: searched.append(len(both[1])) or keys_with(*both)
        )
    (dry,) = rows.delete(range(600, 1000), purge=True, dry_run=True).purges
    assert (dry.matched, dry.named) == (300, ["second"]) and max(searched) < 100
    assert rows.delete(range(500, 700)).snapshots == {"first": 100, "second": 200}
    rows.delete(range(600, 1000), purge=True)
    assert [each.name for each in rows.snapshots()] == ["first"] and rows.snapshot().rows == 500
