"""A purge does not let an import's earlier part win over its later one."""

import pytest

from medoid.errors import Conflict
from tests.data.helpers import Tracked


@pytest.mark.parametrize("ending", ["the part lands", "abandoned"])
def test_rows_that_a_missing_part_could_bring_back_are_not_purged_yet(cluster, ending):
    def purge(*ids):
        points.call("POST", "/deletes", {"ids": ids, "purge": True})
        for one in ids:
            del points.rows[one]

    points = Tracked(cluster)
    points.insert([1])
    name = points.call("POST", "/imports", {"fingerprint": "three parts"})["import_id"]
    points.insert([2], import_id=name, part=0)
    points.insert([7, 8], import_id=name, part=2)
    with pytest.raises(Conflict, match=f"import {name} wrote"):
        purge(1, 7)
    purge(1, 2)
    if ending == "abandoned":
        points.call("DELETE", f"/imports/{name}")
    else:
        points.send([7, 8], points.vectors(2), import_id=name, part=1)
    purge(7)
    points.check(points.snapshot(partial=True))
