"""Small writes that come together share a batch, and each still stands or falls by itself."""

import asyncio
import contextlib

import pyarrow as pa
import pytest

from medoid.api.collections import Write
from medoid.catalog import etcd
from medoid.catalog.data import BATCHES
from medoid.catalog.etcd import Entry, Fence, Fenced, permitted_by
from medoid.errors import BadRequest, Conflict, Unauthorized
from medoid.rows.batches import from_arrays
from medoid.rows.checks import check_rows
from medoid.storage.preparing import IdsToDelete
from tests.data.helpers import Tracked, coordinator
from tests.support.held_commits import HeldCommits

pytestmark = pytest.mark.simulated


@pytest.fixture(scope="module")
def cluster(start_shared_cluster):
    return start_shared_cluster(nodes=3, coordinators=1)


class Writer:
    def __init__(self, data, points, stored):
        self.data, self.points, self.stored = data, points, stored
        self.commits = HeldCommits(data, BATCHES.prefix)
        self.commits.release.set()

    async def insert(self, one, write=None, within=None, vectors=None, **attributes):
        vectors = self.points.vectors(1) if vectors is None else vectors
        rows = from_arrays([one], vectors, attributes)
        with within or contextlib.nullcontext():
            await self.data.intake.write(
                self.stored, write or Write(), lambda schema: check_rows(rows, schema), 0, str(one)
            )
        self.points.rows[one] = bytes(vectors[0])

    async def delete(self, one):
        await self.data.intake.write(self.stored, Write(), IdsToDelete(pa.array([one])), 0, "")
        del self.points.rows[one]


@pytest.fixture
async def writer(cluster):
    points = Tracked(cluster)
    async with coordinator(cluster) as data:
        await data.clock.refresh()
        await data.quota.refresh()
        await data.context.members.refresh()
        yield Writer(data, points, await data.collections.get(points.name))
    points.check()


async def test_many_inserts_and_deletes_take_few_transactions(writer):
    await asyncio.gather(*(writer.insert(one, Write(request_id=f"r{one}")) for one in range(300)))
    await asyncio.gather(*map(writer.delete, range(100)), *map(writer.insert, range(300, 400)))
    assert len(writer.commits.held) <= 100


async def test_each_is_refused_for_its_own_cause_and_the_others_stand(writer):
    await writer.insert(100, Write(request_id="used"))
    odd = {
        Fenced: writer.insert(101, within=Fence([etcd.exists("absent")], [], 0)),
        Unauthorized: writer.insert(102, within=permitted_by(Entry("revoked", b"", 1, 1, 0))),
        Conflict: writer.insert(103, Write(request_id="used")),
        BadRequest: writer.insert(104, vectors=[[1.0]]),
        type(None): writer.insert(105, colour=["new"]),
    }
    before, after = (map(writer.insert, ids) for ids in (range(10), range(10, 20)))
    outcomes = await asyncio.gather(*before, *odd.values(), *after, return_exceptions=True)
    assert list(map(type, outcomes)) == [*[type(None)] * 10, *odd, *[type(None)] * 10]
    assert "colour" in writer.points.call("GET")["schema"]["attributes"]


async def test_copies_of_a_request_and_of_the_transaction_take_effect_once(writer):
    vectors = writer.points.vectors(1)

    def copies(ids):
        return asyncio.gather(
            *(writer.insert(one, Write(request_id=f"r{one}"), None, vectors) for one in ids)
        )

    await copies([*range(10), *range(10)])
    sent = list(writer.commits.held)
    await asyncio.gather(*map(writer.insert, range(10)))
    newer = dict(writer.points.rows)
    await asyncio.to_thread(writer.points.snapshot)
    await copies(range(20))
    writer.points.rows |= newer
    for transaction in sent:
        assert not (await writer.commits.send(*transaction)).succeeded
