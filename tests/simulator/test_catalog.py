"""The simulated members pass the tests of the catalog's client, which tests/catalog runs on real ones."""

import pytest

from medoid.catalog.etcd import put
from medoid.errors import Unavailable
from tests.catalog.test_etcd import (  # noqa: F401
    test_a_page_that_takes_too_long_is_asked_for_again_shorter,
    test_a_read_never_rides_on_a_trip_that_began_before_it,
    test_a_read_that_fails_takes_no_other_with_it,
    test_a_series_of_writes_says_that_it_was_stopped_halfway,
    test_batches_of_large_records_stay_within_the_limit,
    test_by_default_too_a_compacted_revision_can_be_tried_again,
    test_no_reply_is_longer_than_the_oldest_etcd_passes,
    test_reads_at_once_share_a_trip_and_each_gets_its_own_records,
)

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
