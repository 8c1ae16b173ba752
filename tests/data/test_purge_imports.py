"""A purge does not let an import's earlier part win over its later one."""

import asyncio
import contextlib
from types import SimpleNamespace
from unittest.mock import AsyncMock, patch

import pyarrow as pa
import pytest

from medoid.api.collections import Write
from medoid.catalog.tables import InBackup, Table
from medoid.coordinator.data.writes import intake, yielding
from medoid.coordinator.purge import service as purges
from medoid.coordinator.purge.service import Purges
from medoid.errors import Conflict
from medoid.rows.schema import ID, VECTOR, from_matrix
from medoid.storage.preparing import IdsToDelete
from tests.data.helpers import Tracked, coordinator
from tests.support.cluster import eventually

pytestmark = pytest.mark.simulated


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


def test_a_part_that_a_failed_save_never_wrote_holds_up_no_purge(cluster, name):
    parent, call = Tracked(cluster), cluster.transport().call
    call("POST", "/v1/collections", message={"name": name, "annotates": parent.name, "request_id": "job"})
    begun = call("POST", f"/v1/collections/{name}/imports", message={"fingerprint": "job"})

    async def save_second_part():
        async with coordinator(cluster) as data:
            part, rows = Write(import_id=begun["import_id"], part=1), pa.table({ID: [7], "kept": [True]})
            await data.intake.write(await data.collections.get(name), part, lambda _: rows, 0, "part")

    asyncio.run(save_second_part())
    assert call("POST", f"/v1/collections/{name}/deletes", message={"ids": [7], "purge": True})["rows"] == 1


async def test_a_part_that_lands_after_the_check_makes_the_purge_start_again(cluster, monkeypatch):
    monkeypatch.setattr(
        purges, "STARTING", Table("unseen/", str, InBackup.DROPPED)
    )  # as by a part that has looked
    points = Tracked(cluster)
    name = points.call("POST", "/imports", {"fingerprint": "two parts"})["import_id"]
    async with coordinator(cluster) as data:
        collection, store = (await data.collections.get(points.name)).record, data.context.etcd
        async with Purges(data).starting(collection, "slow", pa.array([7])) as (when, _):
            await asyncio.to_thread(points.insert, [7], import_id=name, part=1)
            assert not (await store.txn(when[:-1], ())).succeeded  # the last is the floor, which has moved on


async def test_a_part_waits_for_an_earlier_purge_however_long_and_not_for_later_ones(cluster, monkeypatch):
    monkeypatch.setattr(yielding, "_PARTS_WAIT", 0)
    name = Tracked(cluster).name
    async with coordinator(cluster) as data, contextlib.AsyncExitStack() as later:
        collection, store = (await data.collections.get(name)).record, data.context.etcd
        looks = SimpleNamespace(scan=AsyncMock(wraps=store.scan))
        async with Purges(data).starting(collection, "earlier", pa.array([7])):
            part = asyncio.create_task(yielding.let_purges_start(looks, collection.uid))
            while looks.scan.await_count < 3 and not part.done():
                await asyncio.sleep(0.05)
            await later.enter_async_context(Purges(data).starting(collection, "later", pa.array([8])))
            assert not part.done()
        await asyncio.wait_for(part, 120)


async def test_a_part_is_not_committed_while_a_purge_is_checked(cluster):
    points = Tracked(cluster)
    name = points.call("POST", "/imports", {"fingerprint": "one part"})["import_id"]
    async with coordinator(cluster) as data:
        collection = (await data.collections.get(points.name)).record
        async with Purges(data).starting(collection, "slow", pa.array([7])):
            part = asyncio.create_task(asyncio.to_thread(points.insert, [1], import_id=name, part=0))
            landed, _ = await asyncio.wait([part], timeout=2)
        await part
    assert not landed


@pytest.mark.parametrize("purged", [7, 8])
async def test_a_purge_that_a_waiting_part_overtakes_checks_again_and_keeps_its_place(cluster, purged):
    points, claims = Tracked(cluster), []
    name = points.call("POST", "/imports", {"fingerprint": "two parts"})["import_id"]
    points.insert([7])
    async with coordinator(cluster) as data:
        stored, ids = await data.collections.get(points.name), pa.array([purged])
        await data.clock.refresh()
        data.replicas.write_batch = written = AsyncMock(wraps=data.replicas.write_batch)

        async def delete(along):
            claims.append({each.key for each in await yielding.STARTING.scan(data.context.etcd)})
            if len(claims) == 1:
                with patch.object(intake, "let_purges_start", AsyncMock()):  # its wait has run out
                    await data.intake.write(stored, Write(import_id=name, part=1), part, 0, "part")
            await data.intake.write(
                stored, Write(ticket=await data.clock.now()), IdsToDelete(ids), 0, "", along=along
            )

        def part(_):
            return pa.table({ID: [8], VECTOR: from_matrix(points.vectors(1))})

        if purged == 8:
            with pytest.raises(Conflict, match=f"import {name} wrote"):
                await Purges(data).start(stored.record, "later", ids, delete)
        else:
            await Purges(data).start(stored.record, "later", ids, delete)
            assert (await Purges(data).get(stored.record.uid, "later")).ids == 1
            assert (len(claims), bool(claims[0] & claims[1]), written.await_count) == (2, True, 3)


def test_a_part_that_lands_just_after_a_purge_still_outranks_a_lower_one(cluster):
    points = Tracked(cluster)
    points.insert([7, 8])
    purge = points.call("POST", "/deletes", {"ids": [7, 8], "purge": True})["purges"][0]["purge"]
    name = points.call("POST", "/imports", {"fingerprint": "two parts"})["import_id"]
    points.insert([7, 8, 9], import_id=name, part=1)
    points.insert([8])
    points.delete([7])
    eventually(lambda: points.call("GET", f"/purges/{purge}")["state"] != "erasing", timeout=180)
    points.send([7, 8, 9], points.vectors(3), import_id=name, part=0)
    points.check(points.snapshot(partial=True))


def test_a_refusal_shows_in_the_dry_run_and_says_what_is_purged_already(cluster, monkeypatch):
    points = Tracked(cluster)
    name = points.call("POST", "/imports", {"fingerprint": "two parts"})["import_id"]
    points.insert([7], import_id=name, part=1)
    monkeypatch.setattr("medoid.client.collection.MAX_DELETE", 2)
    for dry_run, ending in (True, "and purge again$"), (False, "first 2 IDs are being purged already"):
        with pytest.raises(Conflict, match=ending):
            cluster.client().collection(points.name).delete([1, 2, 7], purge=True, dry_run=dry_run)
