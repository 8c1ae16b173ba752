"""What needs no disk goes on while every thread that reads one hangs."""

import asyncio
import threading
from types import SimpleNamespace
from unittest import mock

import pyarrow as pa

from medoid.node import storing
from medoid.node.shelf import Shelf
from medoid.protocol.storing import Store


async def test_an_output_is_stored(tmp_path):
    shelf, let_go = Shelf(SimpleNamespace(data_dir=tmp_path, name="n"), None), threading.Event()
    shelf.spread = mock.AsyncMock(return_value=["a", "b", "c"])
    outputs = mock.AsyncMock(return_value={"slice": pa.table({"id": [1]})})
    reads = asyncio.gather(*(shelf.work(let_go.wait) for _ in range(64)))
    await asyncio.sleep(0)
    try:
        kept = await asyncio.wait_for(storing.store(shelf, outputs, Store(None, "blob", 1, []), b""), 60)
    finally:
        let_go.set()
        await reads
    assert kept.holders == ("a", "b", "c")
