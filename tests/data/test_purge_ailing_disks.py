"""A disk that hangs in its reads holds up no purge, and one that keeps an unfinished file is named."""

import asyncio
import threading
from types import SimpleNamespace

from medoid.api.purges import PurgeInfo
from medoid.catalog.purges import Purge
from medoid.catalog.tables import Stored
from medoid.coordinator.data.fencing.whereabouts import identify
from medoid.coordinator.purge.remnants import Remnants
from medoid.coordinator.upkeep.survey import Holdings, Listing
from medoid.node.files import Files
from medoid.protocol.files import Remove
from medoid.storage import reads
from medoid.storage.container import pack


async def test_a_file_is_identified_once_most_of_its_holders_agree():
    async def call(url, *_):
        if url == "hung":
            await asyncio.Event().wait()
        return (1, "another") if url == "wrong" else (2, "its own")

    nodes = {name: SimpleNamespace(url=name) for name in ("hung", "wrong", "a", "b", "c")}
    context = SimpleNamespace(peers=SimpleNamespace(call=call), members=SimpleNamespace(nodes=nodes))
    for holders in ("hung", "a", "b"), ("wrong", "a", "b"), tuple(nodes):
        assert (await asyncio.wait_for(identify(context, "file", holders), 60)).digest == "its own"


async def test_a_node_deletes_while_its_reads_hang(tmp_path):
    files, released = Files(SimpleNamespace(data_dir=tmp_path, name="node"), None, None), threading.Event()
    files.shelf.disk.write("old", 1, pack([b"rows"]).data)
    reads = [asyncio.create_task(files.shelf.work(released.wait)) for _ in range(32)]
    await asyncio.sleep(0)
    try:
        await asyncio.wait_for(files._remove(Remove(["old"], 2), None), 60)
    finally:
        released.set()
        await asyncio.gather(*reads)
    assert not files.shelf.disk.sizes()


async def test_a_node_reports_a_read_that_hangs(tmp_path, monkeypatch):
    files, held = Files(SimpleNamespace(data_dir=tmp_path, name="node"), None, None), Holdings()
    files.shelf.disk.write("old", 1, pack([b"rows"]).data)
    begun, released, preadv = threading.Event(), threading.Event(), reads.os.preadv

    def hanging(*arguments):
        begun.set()
        released.wait()
        return preadv(*arguments)

    async def fails():
        held.update(await files.inventory(held.version))
        return held.fails

    monkeypatch.setattr(reads, "_HUNG_AFTER", -1)
    monkeypatch.setattr(reads.os, "preadv", hanging)
    read = asyncio.create_task(files._identify("old", None))
    try:
        await asyncio.to_thread(begun.wait)
        assert await fails()
    finally:
        released.set()
        await read
    assert not await fails()


def watching(held):
    """What one steward's purge waits for on that node, given the abandoned catalogs."""
    remnants = Remnants(SimpleNamespace(etcd=None), SimpleNamespace(holdings={"node": held}))
    info = PurgeInfo(purge="p", collection="c", state="collecting")
    stored = Stored("uid/p", Purge(info=info, uid="uid", owner="", through=1, at=0), 1, 1)
    return lambda *abandoned: remnants._suspects(stored, Listing(1, "catalog", set(abandoned)), set())


def test_a_purge_waits_for_a_node_until_it_has_deleted_an_unfinished_file():
    left = watching(held := Holdings(stuck=["0a.tmp"]))
    assert left() == (set(), ["node"])
    held.stuck = []
    assert left() == (set(), [])


def test_a_purge_waits_for_the_files_of_a_catalog_that_is_abandoned_meanwhile():
    left = watching(Holdings(names={"lost-batch-1"}))
    assert (left(), left("lost")) == ((set(), []), ({"lost-batch-1"}, []))
