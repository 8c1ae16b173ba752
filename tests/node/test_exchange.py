"""Relaying a table between nodes."""

import itertools
import os
from types import SimpleNamespace

import pyarrow as pa

from medoid.jobs.tasks import Output
from medoid.node.box.board import Board
from medoid.node.tasks.cache import Cache
from medoid.node.tasks.exchange import Exchange
from medoid.protocol.tasks import Relayed, Slices
from medoid.rows.ipc import encode_table

TABLE = pa.table({"x": range(1_000)})


async def test_a_relayed_copy_is_served_whole_but_is_not_the_tasks_output(tmp_path):
    async def fetch(*_, **__):
        return {"k": len(encoded := encode_table(TABLE))}, memoryview(encoded)

    cache = Cache(Board(tmp_path, cores=1, memory=1 << 30), tmp_path)
    exchange = Exchange("here", SimpleNamespace(fetch=fetch, is_up=lambda _: True), None, cache)
    assert await exchange.obtain(Relayed(job="j", key="k", via=["here"], holder="there")) == (TABLE, "here")
    assert await exchange.pull(Slices("j", {"k": "here"})) == {"k": TABLE}
    assert await exchange.pull(Slices("j", {"k": "here"}, (0, 1))) == {}
    assert cache.report("k", "j") is None


async def test_an_output_past_the_memory_budget_goes_to_disk_and_ends_with_its_last_job(tmp_path):
    board = Board(tmp_path, cores=1, memory=1_000)
    cache = Cache(board, tmp_path)
    await cache.put("k", "first", Output(TABLE))
    assert board.may_keep(100)
    assert cache.rows("k", "second") == TABLE
    cache.release("first")
    assert cache.rows("k", "second") == TABLE
    cache.release("second")
    assert cache.report("k", "second") is None


async def test_one_node_of_another_host_answers_for_its_neighbours(tmp_path):
    nodes, calls = {}, []

    def add(url):
        async def fetch(target, _, slices, **__):
            calls.append((url, target))
            answer = await nodes[target].serve_slices(slices, None)
            return answer.reply, memoryview(b"".join(answer.bulk))

        cache = Cache(Board(tmp_path, cores=1, memory=1 << 30), tmp_path)
        nodes[url] = Exchange(url, SimpleNamespace(fetch=fetch, is_up=lambda _: True), None, cache)
        return cache

    holders = {f"k{i}": f"{host}:{i}" for i, host in enumerate("aabbbc")}
    for i, (key, url) in enumerate(holders.items()):
        await add(url).put(key, "j", Output(TABLE, offsets=[0, i, 1_000]))
    found = await nodes["a:0"].pull(Slices("j", holders | {"lost": "b:3"}, (1, 2)))
    assert found == {key: TABLE.slice(i) for i, key in enumerate(holders)}
    assert sorted(target[0] for caller, target in calls if caller == "a:0") == ["a", "b", "c"]


async def test_a_spilled_output_gives_the_same_slices_or_none(tmp_path):
    table = pa.table({"x": range(200_000), "y": ["a", None] * 100_000}, metadata={"kept": "yes"})
    output = Output(table, offsets=[0, 0, 7, 70_000, 200_000, 200_000])
    cache = Cache(Board(tmp_path, cores=1, memory=1_000), tmp_path)
    await cache.put("k", "j", output)
    for buckets in [None, *itertools.combinations(range(6), 2)]:
        assert cache.rows("k", "j", buckets).equals(output.slice(buckets), check_metadata=True)

    os.pwrite(cache._entries["k"].output._file.fileno(), b"rot", 5_000)
    assert cache.rows("k", "j", (1, 2)) is None
    assert cache.report("k", "j") is None
