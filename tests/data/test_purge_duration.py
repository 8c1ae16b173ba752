"""What a purge does not wait for. The times are the simulator's, and so the same on any machine."""

import time

import pytest
from msgspec.structs import replace

from medoid.catalog.data import BLOBS
from medoid.catalog.mends import MENDS
from tests.support.backups import back_up
from tests.support.cluster import eventually
from tests.support.purging import Crowd
from tests.support.quoting import on_coordinator

pytestmark = pytest.mark.simulated

_GRACE_AND_A_FEW_ROUNDS = 37  # seconds


@pytest.fixture(scope="module")
def cluster(start_shared_cluster):
    return start_shared_cluster(nodes=3, coordinators=1)


def test_files_go_though_a_mends_copies_have_moved_since_the_last_roll(cluster, tmp_path):
    crowd = Crowd(cluster)
    back_up(cluster, tmp_path / "backup.json")
    state = crowd.purge(purged := crowd.names[:1])
    eventually(lambda: state()["state"] == "collecting")
    time.sleep(5)

    async def move_as_repair_does(data):
        (mend,) = await BLOBS.scan(data.context.etcd, MENDS)
        moved = replace(mend.record, holders=mend.record.holders[::-1])
        await data.context.etcd.txn([BLOBS.unchanged(mend)], [BLOBS.put(mend.key, moved)])

    on_coordinator(cluster, move_as_repair_does)
    eventually(lambda: state()["state"] == "done")
    assert not crowd.left_of(purged)


def test_it_does_not_wait_for_files_that_later_writes_replace(cluster):
    crowd = Crowd(cluster)
    state, began = crowd.purge(purged := crowd.names[:1]), time.monotonic()
    while state()["state"] != "done":
        assert time.monotonic() - began < _GRACE_AND_A_FEW_ROUNDS
        if state()["state"] == "collecting":
            crowd.write(crowd.names[1:])
        time.sleep(1)
    assert not crowd.left_of(purged)
