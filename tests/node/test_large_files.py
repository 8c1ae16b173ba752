"""Files that go from node to node in parts."""

import contextlib
import socket
import tracemalloc
from types import SimpleNamespace

import numpy as np
import pytest
from aiohttp import web

from medoid.errors import Unavailable
from medoid.net.peers import Peers
from medoid.net.security import Security
from medoid.net.server import make_app
from medoid.node.files import Files
from medoid.protocol.files import PUT, FileRef, Put
from medoid.storage.container import pack
from tests.data.helpers import flip

SECURITY = Security("secret")


@pytest.fixture(scope="module")
def file():
    return pack([b"keys", np.random.default_rng(0).bytes(40 << 20)])


@pytest.fixture
async def nodes(tmp_path):
    async with contextlib.AsyncExitStack() as stack:
        peers, started = await stack.enter_async_context(Peers(SECURITY)), []
        for name in "abc":
            files, app = (
                Files(SimpleNamespace(data_dir=tmp_path / name, name=name), peers, None),
                make_app(SECURITY),
            )
            files.add_routes(app)
            await (runner := web.AppRunner(app, shutdown_timeout=0.1)).setup()
            stack.push_async_callback(runner.cleanup)
            await web.SockSite(runner, listener := socket.create_server(("127.0.0.1", 0))).start()
            url = f"http://127.0.0.1:{listener.getsockname()[1]}"
            shelf = files._shelf
            started.append(
                SimpleNamespace(url=url, shelf=shelf, disk=shelf.disk, folder=tmp_path / name / "files")
            )
        yield started


@contextlib.contextmanager
def holding_less_than(size):
    tracemalloc.start()
    try:
        yield
        assert tracemalloc.get_traced_memory()[1] < size
    finally:
        tracemalloc.stop()


async def test_a_large_copy_is_written_as_it_arrives(nodes, file):
    with holding_less_than(len(file.data) // 2):
        await nodes[1].shelf.peers.call(nodes[0].url, PUT, Put("large", file.digest, 1), [file.data])
    nodes[0].disk.verify("large", file.digest)


@pytest.mark.parametrize("cause", ["disk is full", "wrong digest"])
async def test_its_refusal_names_the_cause_and_leaves_nothing(nodes, file, monkeypatch, cause):
    if cause == "disk is full":
        monkeypatch.setattr(nodes[0].disk, "reserve", lambda: 1 << 60)
    put, data = Put("large", file.digest, 1, use_reserve=False), [file.data[:-100], bytes(100)]
    with pytest.raises(Unavailable, match=cause):
        await nodes[1].shelf.peers.call(nodes[0].url, PUT, put, data)
    assert not list(nodes[0].folder.iterdir())


async def test_a_download_passes_over_a_damaged_holder(nodes, file, monkeypatch):
    reader, *holders = nodes
    for holder in holders:
        holder.disk.write("large", 1, file.data)
    flip(holders[0].folder / "large.1")
    monkeypatch.setattr("random.sample", lambda urls, _: list(urls))
    wanted = FileRef("large", len(file.data), file.digest, tuple(holder.url for holder in holders))
    with holding_less_than(len(file.data) * 3 // 4):
        async with reader.shelf.downloaded(wanted) as draft:
            assert np.array_equal(np.frombuffer(draft.map().data, "u8"), np.frombuffer(file.data, "u8"))
    assert holders[0].disk.damaged() == ["large"]
    assert not list(reader.folder.iterdir())


async def test_a_holder_that_sends_no_parts_is_asked_for_the_whole(nodes, file, monkeypatch):
    def unknown(*_):
        raise Unavailable("this process runs a release that has no /rpc/read-part")

    reader, holder, _ = nodes
    holder.disk.write("large", 1, file.data)
    monkeypatch.setattr(holder.disk, "read_part", unknown)
    async with reader.shelf.downloaded(FileRef("large", len(file.data), file.digest, (holder.url,))) as draft:
        draft.container(file.digest).verify()
