"""A request acts on the collection or snapshot that it meant, and a refusal means that nothing was done."""

import asyncio

import numpy as np
import pytest

from medoid.api import headers
from medoid.api.collections import CreateCollection
from medoid.catalog.answers import Answer, Copy
from medoid.catalog.data import COLLECTIONS, IMPORTS
from medoid.catalog.usage import ADMITTED, LEDGER
from medoid.coordinator.data.quota import COLLECTION_BYTES
from medoid.errors import NotFound, Stale, TooLarge
from tests.data.helpers import Tracked, coordinator
from tests.support.bare_http import CHANGES, plain

pytestmark = pytest.mark.simulated


@pytest.mark.parametrize("fenced", [False, True])
def test_a_late_change_never_reaches_a_later_collection_of_the_name(cluster, fenced):
    client, name = cluster.client(), f"again-{fenced}"
    client.create_collection(name, 2)
    reply = plain(cluster, "POST", f"collections/{name}/rows", {"rows": [{"id": 5, "vector": [1, 0]}]})
    assert reply.status == 200
    late = {headers.REQUEST: reply.headers[headers.NOW] + ".late"} if fenced else {}
    client.drop_collection(name)
    later = client.create_collection(name, 2)
    later.insert([1, 2], np.eye(2))
    for method, path, message in CHANGES:
        assert plain(cluster, method, f"collections/{name}{path}", message, **late).status == 412
    assert later.snapshot("late").rows == 2
    for method, path, message in CHANGES[:2] + CHANGES[3:]:
        meant = {headers.COLLECTION: later.info.uid}
        assert plain(cluster, method, f"collections/{name}{path}", message, **meant).status == 200


async def test_a_job_cannot_pin_a_snapshot_that_was_deleted_since_it_looked(cluster):
    rows = Tracked(cluster)
    rows.insert([1])
    job = cluster.client().collection(rows.name).submit(1, snapshot=rows.snapshot("v1"))
    job.wait()  # its result keeps the deleted snapshot's record
    async with coordinator(cluster) as data:
        snapshot = await data.snapshots.take(rows.name, "v1")
        pin = data.snapshots.pin([snapshot], "job", data.context.etcd.revision)
        rows.call("DELETE", "/snapshots/v1")
        assert not (await data.context.etcd.txn(*pin)).succeeded


def test_a_snapshot_whose_frame_does_not_fit_is_not_reported_as_refused(start_cluster):
    points = start_cluster(nodes=3, coordinators=1, memory="300M").client().create_collection("wide", 4096)
    points.insert(range(4000), np.random.default_rng(0).normal(size=(4000, 4096)).astype("f4"))
    assert points.snapshot("v1").rows == 4000
    with pytest.raises(TooLarge, match="--memory"):
        points.select(2000, snapshot="v1")


async def test_tallies_of_very_many_tickets_do_not_stop_the_quota(cluster):
    async with coordinator(cluster, request_ttl=1) as data:
        for ticket in range(10**6, 10**6 + 200):
            data.quota.tally("team", 1, ticket)
        await data.quota.refresh()
        await data.quota.reserve("other", catalog=100 << 20)


async def test_claims_that_were_counted_already_bring_no_final_refusal(cluster):
    async with coordinator(cluster, catalog_room=1 << 30) as data:
        store = data.context.etcd
        await store.txn((), [ADMITTED.put("another", {"catalog": {"team": 1 << 28}})])
        await data.quota.refresh()
        asking = asyncio.create_task(data.quota.reserve("team", catalog=1 << 20))
        await asyncio.sleep(0.1)
        await store.txn((), [ADMITTED.delete("another")])
        await data.quota.refresh()
        await asking
        with pytest.raises(TooLarge):
            await data.quota.reserve("team", catalog=1 << 29)


async def test_a_wide_collection_counts_at_its_size(cluster):
    attributes = {f"{number:03}" + "\U0001f600" * 253: "float64" for number in range(256)}
    async with coordinator(cluster) as data:
        await data.collections.create(CreateCollection(name="wide", dim=1, attributes=attributes), "wide")
        async with asyncio.timeout(120):
            while "wide" not in (held := await _counted(data)):
                await asyncio.sleep(0.2)
    assert held["wide"] > 3 * COLLECTION_BYTES


async def _counted(data):
    ledger = await LEDGER.get(data.context.etcd, "")
    return ledger.record.held.get("catalog", {}) if ledger else {}


async def test_an_import_whose_number_is_used_again_has_another_id(cluster):
    rows = Tracked(cluster)
    async with cluster.etcd() as store:
        before = await COLLECTIONS.get(store, rows.name)
        lost = rows.call("POST", "/imports", {"fingerprint": "lost"})["import_id"]
        # As a restore of an earlier backup leaves it.
        await store.txn(
            (), [COLLECTIONS.put(rows.name, before.record), IMPORTS.delete_under(rows.info["uid"])]
        )
    rows.call("POST", "/imports", {"fingerprint": "another"})
    with pytest.raises(NotFound):
        rows.call("POST", f"/imports/{lost}/finish")


async def test_a_copy_that_outlasts_the_window_gives_no_answer_of_its_own(cluster):
    async with cluster.etcd() as store:
        late = Copy(store, -1, store.revision, "request")  # the horizon has passed its ticket
        with pytest.raises(Stale):
            await late.settle(Answer(404, "there is no such snapshot"))
