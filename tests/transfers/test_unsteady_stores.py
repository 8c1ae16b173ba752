"""The nodes take mirrors for one file, never mix two versions, and wait for no store without end."""

import asyncio
import itertools
import os
import threading
from unittest import mock

import fsspec
import pytest
from msgspec.structs import replace

import medoid
from medoid.net import dealing
from medoid.node.transfers import parts
from medoid.protocol.transfers import Reach
from medoid.readers import outages
from medoid.readers.confinement import Confinement
from medoid.readers.files import find_files
from medoid.readers.orders import Part, ReadPart
from tests.support.stores import write_points


@pytest.mark.simulated
def test_mirrors_with_tags_of_their_own_are_one_file(client, name, web, tmp_path):
    write_points(path := tmp_path / "shared/a.parquet", range(1000))
    tags = itertools.count()

    def mirror(request):
        if request.path == "/shared/a.parquet":
            return 200, {"ETag": f'"{next(tags)}"', "Connection": "close"}, path.read_bytes()

    web.intercept = mirror
    assert client.import_files(name, f"{web.url}/shared/a.parquet", read_by="nodes").rows == 1000


def test_a_node_takes_a_feed_over_only_if_the_earlier_parts_are_the_same(monkeypatch):
    first = Part(rows=1, name="old", skipped_rows=0, skipped=[], doubts=[], is_last=False)
    order = ReadPart(reach=None, recipe=None, shards=[], starts_input=True, part_bytes=1, feed="").after(
        first
    )
    monkeypatch.setattr(parts, "named", lambda _: "a.npy")
    monkeypatch.setattr(parts, "_parts", lambda *_: iter([(first, "first rows"), (first, "last rows")]))
    assert [rows for _, rows in parts._reopened(order, None)] == ["last rows"]
    first = replace(first, name="new")
    with pytest.raises(medoid.BadRequest, match=r"a\.npy: it has changed"):
        parts._reopened(order, None)


@pytest.mark.parametrize("by", ["nodes", "client"])
@pytest.mark.simulated
def test_a_name_that_is_not_utf8_is_bad_input(client, name, shared, by):
    write_points(shared / "a.parquet", range(10))
    (shared / "a.parquet").rename(shared / os.fsdecode(b"caf\xe9.parquet"))
    with pytest.raises(medoid.BadRequest, match=r"caf.*not UTF-8"):
        client.import_files(name, shared, read_by=by)


def test_a_read_from_a_silent_store_ends(monkeypatch):
    class Silent(fsspec.AbstractFileSystem):
        protocol = "oss"

        def info(self, path):
            return {"name": path, "type": "file", "size": 1000}

        def cat_file(self, *_, **__):
            wakes.wait()

    wakes = threading.Event()
    monkeypatch.setattr(fsspec, "filesystem", lambda *_, **__: Silent())
    [found] = find_files("oss://silent/a.npy", Confinement(Reach("team", ["oss://silent/"], []), 1 << 20))
    monkeypatch.setattr(outages, "_LONGEST_CALL", 0.2)
    with pytest.raises(medoid.Unavailable, match=r"a\.npy: the store has not answered"):
        found.files[0].first(10)
    wakes.set()


def test_one_deadline_holds_for_all_tries(monkeypatch):
    async def work(_):
        if errors:
            raise errors.pop()
        monkeypatch.setattr(dealing, "_PATIENCE", 0)
        dealer.progressed()
        await asyncio.Event().wait()

    errors, dealer = [medoid.Unavailable("no answer")], dealing.Dealer(mock.Mock(), lambda: {"node": 1})
    with pytest.raises(dealing.GivenUp, match="no answer"):
        asyncio.run(asyncio.wait_for(dealer.run(work, "a.npy"), 60))


def test_a_read_from_a_hanging_mount_ends(tmp_path, monkeypatch):
    (tmp_path / "a.npy").write_bytes(bytes(100))
    [found] = find_files(tmp_path / "a.npy", Confinement(Reach("team", [f"file://{tmp_path}/"], []), 1 << 20))
    filesystem = found.files[0].filesystem
    descriptor, wakes = filesystem.descriptor, threading.Event()
    filesystem.descriptor = lambda path: wakes.wait() and descriptor(path)
    monkeypatch.setattr(outages, "_LONGEST_CALL", 0.01)
    with pytest.raises(medoid.Unavailable):
        found.files[0].first(10)


def test_so_does_one_from_a_file_that_is_open(tmp_path, monkeypatch):
    (tmp_path / "a.npy").write_bytes(bytes(100))
    [found] = find_files(tmp_path / "a.npy", Confinement(Reach("team", [f"file://{tmp_path}/"], []), 1 << 20))
    silent, its_end = os.pipe()
    found.files[0].filesystem.descriptor = lambda _: silent
    with found.files[0].open() as source, pytest.raises(medoid.Unavailable, match="has not answered"):
        monkeypatch.setattr(outages, "_LONGEST_CALL", 0.01)
        source.read(10)
    os.close(its_end)
