"""Purges that take longer than they should."""

import asyncio
from types import SimpleNamespace
from unittest.mock import patch

import pytest

from medoid.api.purges import PurgeInfo
from medoid.catalog.holds import HOLDS
from medoid.catalog.purges import Purge
from medoid.catalog.tables import Stored
from medoid.coordinator.steward.remnants import Remnants
from medoid.coordinator.steward.survey import Holdings, Listing
from medoid.protocol.files import ERASE
from tests.support.backups import back_up
from tests.support.purging import Crowd, file_under, stop_without


@pytest.fixture(scope="module")
def cluster(start_shared_cluster):
    return start_shared_cluster(nodes=3, coordinators=1)


@pytest.mark.xfail(strict=True, reason="the files that a purge watches are known only to one steward")
def test_a_new_steward_does_not_wait_for_garbage_that_came_after_the_purge():
    survey, listing = SimpleNamespace(holdings={"node": Holdings()}), Listing(1, "catalog", set())
    info = PurgeInfo(purge="p", collection="c", state="collecting")
    stored = Stored("uid/p", Purge(info=info, uid="uid", owner="", through=1, at=0), 1, 1)
    for name in "catalog-blob-old", "catalog-blob-new":
        survey.holdings["node"].names.add(name)
        suspects, _ = Remnants(SimpleNamespace(etcd=None), survey)._suspects(stored, listing, set())
    assert suspects == {"catalog-blob-old"}


@pytest.mark.xfail(strict=True, reason="each purge rewrites the files by itself, so purges queue")
def test_purges_that_wait_together_share_their_rewrites(cluster, steward):
    crowd = Crowd(cluster, partitions=1)
    for name in crowd.names[:4]:
        crowd.purge([name])

    async def rewrites():
        async with steward.steward() as (data, acting):
            with patch.object(data.context.peers, "call", wraps=data.context.peers.call) as call:
                await acting._purge()
            return {each.args[2].segment.name for each in call.call_args_list if each.args[1] is ERASE}

    assert len(asyncio.run(rewrites())) <= 2


@pytest.mark.xfail(strict=True, reason="one hold that is out of reach makes all of them unreadable")
def test_a_purge_erases_the_rest_beside_a_backup_whose_list_is_lost(cluster, steward, tmp_path):
    crowd = Crowd(cluster)
    back_up(cluster, tmp_path / "backup.json")
    hold = file_under(cluster, HOLDS)
    bring_back = stop_without(cluster, lambda path: path.stem == hold)
    cluster.up()
    state = crowd.purge(crowd.names[:1])
    steward.do("purge", "purge", "purge")
    reached = state()["state"]
    bring_back()
    cluster.up()
    assert reached != "erasing"
