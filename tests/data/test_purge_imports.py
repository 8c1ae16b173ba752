"""No unfinished import undoes a purge, and none holds it up."""

import asyncio
import contextlib
from functools import partial

import pyarrow as pa
import pytest

from medoid.api.collections import BeginImport, Write
from medoid.coordinator.purge.service import Purges
from medoid.errors import Conflict
from medoid.storage.preparing import IdsToDelete
from tests.data.helpers import Tracked, coordinator
from tests.support.importing import column
from tests.support.leases import lease_held
from tests.support.purging import Crowd

pytestmark = pytest.mark.simulated


def begin(points):
    return points.call("POST", "/imports", {"fingerprint": "three parts"})["import_id"]


def test_a_missing_part_does_not_bring_back_what_a_higher_one_had_replaced(cluster, steward):
    points = Tracked(cluster)
    points.insert([1])
    name = begin(points)
    points.insert([2], import_id=name, part=0)
    points.insert([7, 8], import_id=name, part=2)
    asked = {"ids": [1, 2, 7, 9], "purge": True}
    assert points.call("POST", "/deletes", asked | {"dry_run": True})["purges"][0]["matched"] == 3
    purge = points.call("POST", "/deletes", asked)["purges"][0]["purge"]
    steward.until()
    assert points.call("GET", f"/purges/{purge}")["matched"] == 3
    points.send([7, 8, 9], points.vectors(3), import_id=name, part=1)
    points.call("POST", f"/imports/{name}/finish")
    points.rows = {8: points.rows[8]}
    points.check()


def test_an_import_that_begins_just_after_a_purge_writes_its_ids_in_the_order_of_its_parts(cluster, steward):
    points = Tracked(cluster)
    points.insert([7, 8])
    points.call("POST", "/deletes", {"ids": [7, 8], "purge": True})
    name = begin(points)
    points.insert([7, 8, 9], import_id=name, part=1)
    points.insert([8])
    points.delete([7])
    steward.until()
    points.send([7, 8, 9], points.vectors(3), import_id=name, part=0)
    points.call("POST", f"/imports/{name}/finish")
    points.check()


async def test_a_purge_that_an_import_overtakes_starts_again_and_bars_it(cluster):
    points, begun = Tracked(cluster), []
    async with coordinator(cluster) as data:
        stored, ids = await data.collections.get(points.name), pa.array([7])

        async def delete(along, _):
            begun.append(await asyncio.to_thread(begin, points) if not begun else None)
            ticket = Write(ticket=await data.clock.now())
            await data.intake.write(stored, ticket, IdsToDelete(ids), 0, "", along=along)

        await data.clock.refresh()
        await Purges(data).start(stored.record, "slow", ids, delete)
    assert len(begun) == 2
    points.insert([7, 8], import_id=begun[0], part=0)
    points.call("POST", f"/imports/{begun[0]}/finish")
    del points.rows[7]
    points.check()


@pytest.mark.parametrize("is_sealed", [False, True])
async def test_a_purge_that_comes_in_the_middle_of_a_commit_leaves_no_byte(cluster, steward, is_sealed):
    crowd = Crowd(cluster)
    kept, purged = f"{crowd.name}-kept", f"{crowd.name}-purged"
    import_id = crowd.points.begin_import(BeginImport(fingerprint="one part")).import_id
    rows = pa.table({"id": [kept, purged], "vector": [[1.0] * 16] * 2})
    crowd.points.send_rows(rows, {"import_id": import_id, "part": 0})
    crowd.written[purged], states = [], []
    async with coordinator(cluster) as data, lease_held(data):
        data.sealer.holding_off = lambda _: contextlib.nullcontext()  # as if its lease had ended

        async def apply(when, ops, _):
            if not states:
                states.append(await asyncio.to_thread(crowd.purge, [purged]))
                if is_sealed:
                    await asyncio.to_thread(crowd.points.snapshot)
            return (await data.context.etcd.txn(when, ops)).succeeded

        await data.commits.commit((await data.collections.get(crowd.name)).record, import_id, None, apply)
    await asyncio.to_thread(steward.until)
    assert (states[0]()["state"], crowd.left_of([purged])) == ("done", set())
    assert column(crowd.points).keys() == {*crowd.names, kept}


def test_a_refusal_shows_in_the_dry_run_and_says_what_is_purged_already(cluster, world, monkeypatch):
    with world.everywhere():
        monkeypatch.setattr("medoid.coordinator.data.imports.bars.MAX_BARRED", 3)
    points = Tracked(cluster)
    name = begin(points)
    purge = partial(cluster.client().collection(points.name).delete, purge=True)
    with pytest.raises(Conflict, match=f"while import {name} is unfinished.*and purge again$"):
        purge([1, 2, 7, 8], dry_run=True)
    monkeypatch.setattr("medoid.client.collection.MAX_DELETE", 2)
    with pytest.raises(Conflict, match="first 2 IDs are being purged already"):
        purge([1, 2, 7, 8])
    with pytest.raises(Conflict, match=r"and purge again$"):
        purge([7, 8], dry_run=True)
