"""A purge does not let an import's earlier part win over its later one."""

import asyncio

import pyarrow as pa
import pytest

from medoid.errors import Conflict
from tests.data.helpers import Tracked, coordinator
from tests.support.cluster import eventually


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


async def test_a_part_that_lands_after_the_check_makes_the_purge_start_again(cluster):
    points = Tracked(cluster)
    name = points.call("POST", "/imports", {"fingerprint": "two parts"})["import_id"]
    async with coordinator(cluster) as data:
        collection, store = (await data.collections.get(points.name)).record, data.context.etcd
        async with data.purges.starting(collection, "slow", pa.array([7])) as (when, _):
            await asyncio.to_thread(points.insert, [7], import_id=name, part=1)  # it waits, but not for ever
            assert not (await store.txn(when[:-1], ())).succeeded  # the last is the floor, which has moved on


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
