"""The simulated members need a quorum. tests/catalog/test_etcd.py also runs on them."""

import pytest

from medoid.catalog.etcd import put
from medoid.errors import Unavailable

pytestmark = pytest.mark.simulated


@pytest.mark.parametrize("fault", ["kill", "pause", "cut"])
async def test_the_catalog_answers_with_two_members_and_not_with_one(cluster, world, fault):
    strike = (lambda name: world.cut(cluster.slots(name))) if fault == "cut" else getattr(cluster, fault)
    async with cluster.etcd() as store:
        strike("etcd-0")
        await store.txn((), [put("key", b"value")])
        strike("etcd-1")
        with pytest.raises(Unavailable):
            await store.get("key")
        world.heal()
        cluster.resume("etcd")
        cluster.start("etcd")
        assert (await store.get("key")).value == b"value"
