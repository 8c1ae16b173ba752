"""Outputs on a node's disk leave room for files, and give way to them."""

from types import SimpleNamespace

import pyarrow as pa
import pytest

from medoid.errors import Unavailable
from medoid.jobs.tasks import Output
from medoid.node.box.board import Board
from medoid.node.tasks import spill
from medoid.node.tasks.cache import Cache
from medoid.protocol.tasks import NO_ROOM


@pytest.fixture
def node(tmp_path, monkeypatch):
    """It has no memory for outputs, and 80,000 bytes beside its disk's reserve."""
    node = SimpleNamespace(cache=Cache(Board(tmp_path, 1, 10), tmp_path), files=0)

    def spare(_):
        return 80_000 - node.files - sum(entry.table.size for entry in node.cache._entries.values())

    def put(key, size):
        node.cache.put(key, node.cache.copy(Output(pa.table({"x": range(size // 8)}))), "job")

    monkeypatch.setattr(spill, "spare_room", spare)
    node.put = put
    return node


def test_outputs_leave_as_much_room_as_they_take(node):
    node.put("first", 32_000)
    with pytest.raises(Unavailable, match=NO_ROOM):
        node.put("second", 8_008)
    node.put("second", 8_000)
    assert node.cache.spills.size == 40_000
    node.cache.release("job")
    assert node.cache.spills.size == 0


async def test_the_largest_output_gives_way_to_files(node):
    node.put("small", 800)
    node.put("large", 32_000)
    for node.files, left in (30_000, 32_800), (32_000, 800), (80_000, 0):
        await node.cache.make_way()
        assert node.cache.spills.size == left
