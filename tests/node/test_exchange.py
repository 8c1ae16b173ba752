"""Tables on their way between nodes: kept, lent, pulled in slices, and shared with every box."""

import asyncio
import itertools
import os
from collections import Counter

import msgspec
import pyarrow as pa
import pytest

from medoid.errors import NotFound
from medoid.jobs.slicing import Members
from medoid.jobs.tasks import Output
from medoid.net.peers import Unreachable
from medoid.net.wire import WithBulk
from medoid.node.box.board import Board
from medoid.node.tasks.broadcast import Broadcast
from medoid.node.tasks.cache import Cache
from medoid.node.tasks.encoded import Encoded
from medoid.node.tasks.exchange import Exchange
from medoid.node.tasks.inbox import Inbox
from medoid.protocol.grid import neighbours
from medoid.protocol.outputs import KEEP, LEND, PIECE, PULL, Shared, Slice, Slices
from medoid.protocol.tasks import Bytes

TABLE = pa.table({"x": range(1_000)})
LARGE = pa.table({"x": range(400_000)})


class Network:
    """Nodes in this process. The first letter of a node's URL is its crew."""

    def __init__(self, folder):
        self._folder, self._handlers = folder, {}
        self.calls, self.sent = [], Counter()
        self.dead, self.paused, self.resumed = set(), set(), asyncio.Event()

    def add(self, url, memory=1 << 30):
        return Node(self, url, Cache(Board(self._folder / url[0], 1, memory), self._folder))


class Node:
    def __init__(self, network, url, cache):
        self.network, self.url, self.cache = network, url, cache
        self.exchange, self.broadcast = Exchange(url, self, cache), Broadcast(url, self, None, cache)
        network._handlers[url] = {
            PULL: self.exchange.serve_slices,
            LEND: self.exchange.serve_loan,
            KEEP: self.broadcast.serve_keep,
            PIECE: self.broadcast.serve_piece,
        }

    def put(self, key, output, job="j"):
        self.cache.put(key, kept := self.cache.copy(output), job)
        return kept

    def inbox(self):
        return Inbox(self.url, ord(self.url[0]), self, self.exchange, 1)

    def is_up(self, url):
        return True

    def is_ailing(self, url):
        return False

    def answers(self, url):
        return url not in self.network.paused

    async def fetch(self, url, rpc, message, *_, **__):
        network = self.network
        network.calls.append((self.url, url, rpc))
        if url in network.dead:
            raise Unreachable(url)
        if url in network.paused:
            await network.resumed.wait()
        answer = await network._handlers[url][rpc](message, None)
        reply, bulk = (answer.reply, b"".join(answer.bulk)) if isinstance(answer, WithBulk) else (answer, b"")
        network.sent[url] += len(bulk)
        return reply, memoryview(bulk)


@pytest.fixture
def network(tmp_path):
    return Network(tmp_path)


def crews_of(*slices):
    return {each: ord(each.holder[0]) for each in slices}


def shared(kept, holder):
    return Shared(job="j", key="k", holder=holder, encoded=Bytes(len(kept.data), kept.digest))


async def test_a_relayed_copy_is_served_whole_but_is_not_the_tasks_output(network):
    here, there = network.add("a0"), network.add("b0")
    wanted = shared(there.put("k", Output(TABLE, offsets=[0, 1, 1_000])), "b0")
    assert await here.broadcast.obtain(wanted, "a0", ["a0"]) == (TABLE, "a0")
    whole, bucket = Slice("k", "a0"), Slice("k", "a0", (0, 1))
    for node in here, network.add("a1"):
        assert await node.exchange.of_crew(Slices("j", [whole, bucket])) == {whole: TABLE}
    assert here.cache.get("k", "j") is None


async def test_an_output_past_the_memory_budget_goes_to_disk_and_ends_with_its_last_job(network):
    node = network.add("a0", memory=1_000)
    node.put("k", Output(TABLE), "first")
    assert isinstance(node.cache.copy(Output(TABLE[:10])), Encoded)
    assert node.cache.rows("k", "second") == TABLE
    node.cache.release("first")
    assert node.cache.rows("k", "second") == TABLE
    node.cache.release("second")
    assert node.cache.get("k", "second") is None


def test_outputs_take_room_from_before_they_are_put_and_leave_some_for_the_picks(network):
    first, second = (network.add(url, memory=int(10.5 * LARGE.nbytes * 2)) for url in ("a0", "a1"))
    leaf = Output(LARGE, offsets=[0, len(LARGE)])
    held = [first.cache.copy(leaf), second.cache.copy(leaf), second.cache.copy(Output(LARGE))]
    assert [isinstance(each, Encoded) for each in held] == [True, False, True]
    held.clear()
    assert isinstance(second.cache.copy(leaf), Encoded)


async def test_a_box_with_no_room_for_outputs_still_fetches_a_shared_table_once(network):
    wanted = shared(kept := network.add("z0").put("k", Output(LARGE)), "z0")
    for node in [network.add(f"a{number}", memory=1_000) for number in range(4)]:
        assert await node.broadcast.obtain(wanted, "a0", ["a0"]) == (LARGE, "a0")
    assert network.sent.total() == len(kept.data)


@pytest.mark.parametrize(("table", "memory"), [(TABLE, 1 << 30), (LARGE, 1 << 30), (LARGE, 1_000)])
async def test_a_task_pulls_once_from_each_other_crew(network, table, memory):
    nodes = [network.add(f"{crew}{i}", memory) for i, crew in enumerate("aabbbc")]
    for i, node in enumerate(nodes):
        node.put(f"k{i}", Output(table, offsets=[0, i, len(table)]))
    wanted = [Slice(f"k{i}", node.url, (1, 2)) for i, node in enumerate(nodes)]
    lost, inbox = Slice("lost", "b3", (1, 2)), nodes[0].inbox()
    assert await inbox.fill("j", crews_of(*wanted, lost)) == [lost]
    assert [inbox[each] for each in wanted] == [table.slice(i) for i in range(len(nodes))]
    assert sorted(url[0] for caller, url, _ in network.calls if caller == "a0" and url[0] != "a") == [
        "b",
        "c",
    ]


@pytest.mark.parametrize("memory", [1 << 30, 1_000])
async def test_a_bundles_members_are_the_same_for_its_holder_its_neighbour_and_a_stranger(network, memory):
    nodes = [network.add(url, memory) for url in ("a0", "a1", "b0")]
    nodes[0].put("k", Output(TABLE, offsets=[[0, 1, 3], [3, 4, 6], [6, 999, 1_000]]))
    right = {
        Slice("k", "a0", (1, 2), Members(0, 3)): [1, 2, 4, 5, 999],
        Slice("k", "a0", None, Members(1, 2)): [3, 4, 5],
    }
    for inbox in (node.inbox() for node in nodes):
        assert await inbox.fill("j", crews_of(*right)) == []
        assert {each: inbox[each]["x"].to_pylist() for each in right} == right


async def test_slices_on_few_crews_come_over_several_connections(network):
    inbox, holder = network.add("a0").inbox(), network.add("b0")
    holder.put("k", Output(TABLE, offsets=range(11)))
    wanted = [Slice("k", "b0", (row, row + 1)) for row in range(10)]
    assert await inbox.fill("j", crews_of(*wanted)) == []
    assert (pa.concat_tables(inbox[each] for each in wanted), len(network.calls)) == (TABLE[:10], 4)


async def test_a_task_with_one_core_has_few_pulls_open_at_once(network):
    inbox, holders = network.add("a0").inbox(), [network.add(crew) for crew in "bcdefghijk"]
    for node in holders:
        node.put(node.url, Output(TABLE))
    network.paused = {node.url for node in holders}
    wanted = crews_of(*(Slice(node.url, node.url) for node in holders))
    assert (len(await inbox.fill("j", wanted)), len(network.calls)) == (10, 4)
    network.resumed.set()
    assert await inbox.fill("j", wanted) == []


async def test_neighbours_read_a_large_output_from_its_holders_memory(network):
    reader, holder = network.add("a0"), network.add("a1")
    loan = holder.put("k", Output(LARGE)).lend().reply
    assert await reader.exchange.of_crew(Slices("j", [whole := Slice("k", "a1")])) == {whole: LARGE}
    assert network.sent["a1"] == 0

    holder.cache.release("j")
    other = holder.put("other", Output(LARGE.slice(1))).lend().reply
    stale = msgspec.structs.replace(loan, descriptor=(*other.descriptor[:2], loan.descriptor[2]))
    with pytest.raises(FileNotFoundError):
        Encoded.borrowed(stale, None)


async def test_a_silent_crew_is_reported_once_and_its_slices_still_count_if_they_come(network):
    inbox = network.add("a0").inbox()
    for url in "b0", "c0":
        network.add(url).put(url, Output(TABLE))
    wanted = crews_of(Slice("b0", "b0"), late := Slice("c0", "c0"))
    network.paused.add("c0")
    assert await inbox.fill("j", wanted) == [late]
    asyncio.get_running_loop().call_later(0.2, network.resumed.set)
    assert await inbox.fill("j", wanted) == []
    assert (inbox[late], len(network.calls)) == (TABLE, 2)


@pytest.mark.parametrize("dead", [(), ("B0", "C0")])
async def test_a_shared_table_enters_each_box_once_and_no_node_sends_much_of_it(network, dead):
    keepers = [network.add(f"{crew}0") for crew in "ABCDEFGHIJKLMNOPQRSTUVWX"]
    relays = [keeper.url for keeper in keepers]
    kept = network.add("z0").put("k", Output(LARGE))
    network.dead.update(dead)
    pairs = [
        (node, keeper)
        for keeper in keepers
        if keeper.url not in dead
        for node in (keeper, network.add(keeper.url[0] + "1"))
    ]
    found = await asyncio.gather(
        *(node.broadcast.obtain(shared(kept, "z0"), keeper.url, relays) for node, keeper in pairs)
    )
    assert found == [(LARGE, keeper.url) for _, keeper in pairs]
    assert max(network.sent.values()) < 5 * len(kept.data)
    assert network.sent.total() < (len(keepers) + 3) * len(kept.data)


@pytest.mark.parametrize("dead", [(), (3, 11, 20)])
async def test_among_many_boxes_a_shared_table_goes_along_rows_and_columns(network, dead):
    relays = [f"{chr(0x100 + place)}0" for place in range(66)]
    nodes = [network.add(url) for place, url in enumerate(relays) if place not in dead]
    network.dead.update(relays[place] for place in dead)
    kept = next(node for node in nodes if node.url == relays[19]).put("k", Output(LARGE))
    wanted = msgspec.structs.replace(shared(kept, relays[19]), origin=19)
    found = await asyncio.gather(*(node.broadcast.obtain(wanted, node.url, relays) for node in nodes))
    assert found == [(LARGE, node.url) for node in nodes]
    assert max(network.sent.values()) < (8 if dead else 4) * len(kept.data)
    near = neighbours(relays)
    assert dead or all(url in near[caller] for caller, url, _ in network.calls)


async def test_pieces_of_other_bytes_are_never_put_together(network):
    keepers = [network.add(f"{crew}0") for crew in "ABCDEF"]
    wanted = shared(Encoded.of(Output(LARGE)), "z0")
    network.add("z0").put("k", Output(pa.table({"x": range(1, 400_001)})))
    with pytest.raises(NotFound):
        await keepers[0].broadcast.obtain(wanted, "A0", [keeper.url for keeper in keepers])


async def test_a_spilled_output_gives_the_same_slices_or_none(network):
    table = pa.table({"x": range(200_000), "y": ["a", None] * 100_000}, metadata={"kept": "yes"})
    output = Output(table, offsets=[0, 0, 7, 70_000, 200_000, 200_000])
    node = network.add("a0", memory=1_000)
    spilled = node.put("k", output)
    for buckets in [None, *itertools.combinations(range(6), 2)]:
        assert node.cache.rows("k", "j", buckets).equals(output.slice(buckets), check_metadata=True)

    os.pwrite(spilled._file.fileno(), b"rot", 5_000)
    assert node.cache.rows("k", "j", (1, 2)) is None
    assert node.cache.get("k", "j") is None
