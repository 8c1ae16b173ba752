"""An import's last feeds get a second reader, and each part still counts once."""

import asyncio
import os
import threading
from functools import partial
from types import SimpleNamespace

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

from medoid.coordinator.transfers import racing
from medoid.errors import BadRequest, Unavailable
from medoid.net.dealing import Dealer
from medoid.node.transfers import examining, parts
from medoid.protocol.transfers import Reach
from medoid.readers import source
from medoid.readers.confinement import Confinement
from medoid.readers.options import ReadOptions
from medoid.readers.orders import Ask, Examine, Part, ReadPart
from medoid.rows.schema import from_matrix
from tests.support.importing import column
from tests.support.stores import web_server, write_points

PARTS = 6


async def race(monkeypatch, behave, can_skip=True, count=PARTS):
    """One feed, with `await behave(reader, number)` before each part. Gives who made each, and the orders."""
    monkeypatch.setattr(racing, "_LOOK_EVERY", 0.001)
    files, facts = [SimpleNamespace(origin="", name="a")], SimpleNamespace(can_skip=can_skip)
    vectors = SimpleNamespace(facts=facts)
    shard = SimpleNamespace(rows_kept=count, files=files, vectors=vectors, metadata=None, left_out=None)
    first = ReadPart(reach=None, recipe=None, shards=[shard], starts_input=True, part_bytes=1, feed="first")
    readers, counted, orders, at_nodes = {}, [], [], set()

    async def make(_url, order):
        orders.append(order)
        at_nodes.add(order.feed)  # only a reader that waits is ever seen there
        try:
            await behave(readers.setdefault(order.feed, len(readers)), order.number)
        finally:
            at_nodes.discard(order.feed)
        return Part(rows=1, name="", skipped_rows=0, skipped=[], doubts=[], is_last=order.number == count - 1)

    dealer = Dealer(SimpleNamespace(answers=bool), lambda: {"http://a": 2, "http://b": 2})
    feed = racing.Feed(dealer, first, make, lambda order, _: counted.append(order))
    await asyncio.wait_for(racing.read_all([feed], at_nodes), 60)
    assert [(each.number, each.first_row) for each in counted] == [(n, n) for n in range(count)]
    return [readers[each.feed] for each in counted], orders


@pytest.mark.parametrize("can_skip", [True, False])
async def test_a_feed_is_taken_from_each_reader_that_stalls(monkeypatch, can_skip):
    async def stall(reader, number):
        if (reader, number) in [(0, 2), (1, 1), (2, 4)]:
            await asyncio.Event().wait()

    made, orders = await race(monkeypatch, stall, can_skip)
    assert made[:2] == [0, 0] and 0 not in made[2:] and 1 not in made and 2 not in made[4:]
    second = next(each for each in orders if each.feed != "first")
    assert (second.number, second.skips) == (1, can_skip)


@pytest.mark.parametrize("can_skip", [True, False])
async def test_a_feed_that_is_slow_for_every_reader_ends_and_gets_few(monkeypatch, can_skip):
    looks, race_once = [], racing.Feed.race
    monkeypatch.setattr(racing.Feed, "race", lambda feed: looks.append(race_once(feed)))

    async def crawl(*_):
        due = len(looks) + 20
        while len(looks) < due:
            await asyncio.sleep(0)

    made, orders = await race(monkeypatch, crawl, can_skip)
    assert made == [0] * PARTS and len({each.feed for each in orders}) <= 12


async def test_a_stall_late_in_a_long_feed_is_not_waited_out_for_as_long_again(monkeypatch):
    looks, race_once = [], racing.Feed.race
    monkeypatch.setattr(racing.Feed, "race", lambda feed: looks.append(race_once(feed)))

    async def stall_at_last(reader, number):
        due = len(looks) + 2
        while len(looks) < due or (not reader and number == 69):
            await asyncio.sleep(0)

    await race(monkeypatch, stall_at_last, count=70)
    assert len(looks) < 160


@pytest.mark.parametrize("error", [BadRequest, Unavailable])
async def test_a_second_reader_that_fails_does_no_harm(monkeypatch, error):
    has_failed = asyncio.Event()

    async def fail(reader, _):
        if reader:
            has_failed.set()
            raise error("only there")
        await has_failed.wait()

    made, orders = await race(monkeypatch, fail)
    seconds = [each.feed for each in orders if each.feed != "first"]
    assert made == [0] * PARTS and len(set(seconds)) == len(seconds)


async def test_the_error_of_one_that_has_taken_over_ends_the_import(monkeypatch):
    async def fail(reader, number):
        if not reader:
            await asyncio.Event().wait()
        if number == 3:
            raise BadRequest("a bad row")

    with pytest.raises(BadRequest, match="a bad row"):
        await race(monkeypatch, fail)


def first_order(folder, name, **options):
    """With the maker of its confinement."""
    reach = Reach("team", [folder + "/"], [])
    confined = partial(Confinement, reach, 1 << 30)
    asked = Examine(
        reach=reach,
        paths=[folder + name],
        options=ReadOptions(**options),
        into=None,
        known={},
        replace=False,
        helpers={},
    )
    files = examining._examine(
        asked, confined, lambda about: examining._answer(Ask(reach, *about), confined, None)
    ).new
    return ReadPart(
        reach=reach, recipe=files.recipe, shards=files.shards, starts_input=False, part_bytes=9000, feed=""
    ), confined


@pytest.mark.parametrize("group", [1, 37, 64, 5000])
@pytest.mark.parametrize("options", [{}, {"id_from_path": "p/"}, {"row_numbers": True}])
def test_a_reader_that_skips_makes_the_same_parts(tmp_path, monkeypatch, group, options):
    monkeypatch.setattr(source, "BATCH_BYTES", 64 * (32 + 64))
    vectors = np.random.default_rng(0).standard_normal((1000, 8), np.float32)
    vectors[::90] = np.nan
    words = pa.array([None if row % 7 == 0 else "w" * (row % 5) for row in range(1000)])
    table = pa.table({"id": range(1000), "emb": from_matrix(vectors), "word": words.dictionary_encode()})
    table = table.drop_columns("id") if "row_numbers" in options else table
    (folder := tmp_path / "lang=en").mkdir()
    pq.write_table(table, folder / "a.parquet", group)
    order, confined = first_order(f"file://{tmp_path}", "", skip_bad_rows=True, **options)
    whole = list(parts._reopened(order, confined()))
    assert order.can_skip and len(whole) > 3
    for at, (part, _) in enumerate(whole):
        # Had it read the earlier parts, it would refuse this digest of them.
        assert list(parts._reopened(replace(order, skips=True, earlier="other"), confined())) == whole[at:]
        order = order.after(part)


@pytest.mark.parametrize("changed", [[], [7500], [3000, 7500]])
@pytest.mark.parametrize(("place", "when"), [("web", "before"), ("web", "after"), ("folder", "before")])
def test_a_reader_that_skips_mixes_no_two_versions(tmp_path, monkeypatch, place, when, changed):
    """The file is replaced `when` it has skipped, by one of the same size, ends and statistics."""
    monkeypatch.setattr(source, "BATCH_BYTES", 250 * (1024 + 64))
    vectors, path = write_points(tmp_path / "a.parquet", range(8000), 256), tmp_path / "a.parquet"

    def write(seconds):
        table = pa.table({"id": range(8000), "emb": from_matrix(vectors)})
        pq.write_table(table, tmp_path / "new", 250, compression=None, use_dictionary=False)
        os.utime(tmp_path / "new", (seconds, seconds))
        os.replace(tmp_path / "new", path)

    def read_on(order, count):
        for _ in range(count):
            part, *_ = parts._make(order, confined, None)
            order = order.after(part)
        return order

    def rewrite():
        vectors[changed] = vectors[changed, ::-1]
        write(2000 if place == "web" else 1000)  # as `cp -p` keeps it

    write(1000)
    with web_server(tmp_path) as web:
        first, confined = first_order(web.url if place == "web" else f"file://{tmp_path}", "/a.parquet")
        order = replace(read_on(first, 14), feed="second", skips=True)
        if when == "after":
            order = read_on(order, 2)
        rewrite()
        if 3000 in changed:
            with pytest.raises(BadRequest, match="it has changed"):
                read_on(order, 32 - order.number)
        else:
            assert read_on(order, 32 - order.number).earlier == read_on(first, 32).earlier


def test_a_second_node_reads_only_the_rest_of_a_file(client, name, web, tmp_path):
    vectors = write_points(path := tmp_path / "shared/a.parquet", range(20_000), 1024, row=range(20_000))
    pq.write_table(pq.read_table(path), path, 1000, compression=None, use_dictionary=False)
    collection, size = client.create_collection(name, 1024), path.stat().st_size
    is_held, go_on, later = threading.Lock(), threading.Event(), []

    def hold_one_request(request):
        start = int(request.headers.get("Range", "bytes=0-").removeprefix("bytes=").partition("-")[0])
        if is_held.locked():
            later.append(start / size)
        elif 0.8 < start / size < 0.95 and collection.imports() and is_held.acquire(blocking=False):
            request.wfile.write(b"HTTP/1.1 200 OK\r\nSlow: ")
            while not go_on.wait(1):  # so that the request never times out
                request.wfile.write(b".")

    web.intercept = hold_one_request
    try:
        assert client.import_files(name, f"{web.url}/shared/a.parquet").rows == len(vectors)
    finally:
        go_on.set()
    assert later and not any(0.1 < start < 0.35 for start in later)
    assert column(collection, "row") == {row: row for row in range(20_000)}
