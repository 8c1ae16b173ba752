"""The IDs that are kept for an unfinished import count against the quota."""

import secrets

import numpy as np
import pytest

from medoid.api.collections import BeginImport
from medoid.errors import TooLarge
from tests.support.cluster import team_client

pytestmark = pytest.mark.simulated


def absent():
    return [secrets.token_hex(1000) for _ in range(1000)]


@pytest.mark.parametrize("is_staged", [False, True])
def test_a_team_at_its_quota_can_delete_rows_but_not_pile_up_ids(cluster, client, name, is_staged):
    own = team_client(cluster, "write", team := secrets.token_hex(4))
    client.set_team(team, disk=16 << 20)
    points, ids = own.create_collection(name, 512, id_type="string"), [f"row-{n}" for n in range(900)]
    points.insert(ids, np.ones((900, 512), "f4"))
    import_id = points.begin_import(BeginImport(fingerprint="f")).import_id
    with pytest.raises(TooLarge, match="abandon the import"):
        for _ in range(5):  # 6 MB each, with the copies
            if is_staged:
                points.delete_during(import_id, absent(), 60, secrets.token_hex(4))
            else:
                points.delete(absent())
    points.delete(ids[:600] + absent()[:500] + ["typo"])
    with pytest.raises(TooLarge):
        for _ in range(5):
            points.delete(absent())
    points.abandon_import(import_id)
    points.delete(absent() + absent() + absent())
    assert points.snapshot().rows == 300
