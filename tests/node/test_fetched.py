"""A compute-only node's cache of fetched rows."""

import asyncio
from types import SimpleNamespace

import numpy as np
import pyarrow as pa
import pytest

from medoid.errors import Unavailable
from medoid.node import fetched
from medoid.protocol.files import FileRef
from medoid.rows.placement import Span
from medoid.rows.ragged import Ragged
from medoid.rows.schema import HASH
from medoid.storage.sorted_rows import SortedRows

ROWS = 1 << 16
HASHES = np.arange(ROWS, dtype=np.uint64) << np.uint64(48)
QUARTER = 8 * ROWS // 4  # bytes


@pytest.fixture
def holder(monkeypatch):
    holder = SimpleNamespace(calls=0, now=0.0, meanwhile=None)

    async def fetch_slices(_, wanted, *__):
        holder.calls += 1
        if holder.meanwhile:
            await holder.meanwhile()
        ((span,),) = wanted.values()
        return [SortedRows(Ragged(pa.table({HASH: HASHES[span.among(HASHES)]})))]

    monkeypatch.setattr(fetched, "fetch_slices", fetch_slices)
    monkeypatch.setattr(fetched, "time", SimpleNamespace(monotonic=lambda: holder.now))
    return holder


def read(cache, span, name="a", columns=(HASH,)):
    (rows,) = asyncio.run(cache.slices({FileRef(name, 0, "", ()): (span,)}, list(columns)))
    assert np.array_equal(rows.lent(rows.rows_of(span)).full[HASH], HASHES[span.among(HASHES)])


def sizes(cache):
    return asyncio.run(cache.evict([]))


def test_it_serves_only_what_an_entry_covers(holder):
    cache = fetched.Fetched(None, 100 * QUARTER)
    for span, columns, calls in [
        (Span.of(1, 4), [HASH], 1),
        (Span.of(3, 8), [HASH], 1),
        (Span.of(0, 2), [HASH], 2),
        (Span.of(0, 4), [HASH], 2),
        (Span.of(0, 4), [HASH, "label"], 3),
    ]:
        read(cache, span, columns=columns)
        assert holder.calls == calls
    assert sizes(cache) == {"a": 3 * QUARTER}  # the half has replaced the first quarter


def test_a_cycle_that_does_not_fit_still_hits_and_later_makes_way(holder):
    cache = fetched.Fetched(None, 2 * QUARTER)
    for turn in range(12):
        read(cache, Span.of(turn % 4, 4))
    assert (holder.calls, sizes(cache)) == (4 + 2 + 2, {"a": 2 * QUARTER})
    holder.now = 61
    read(cache, Span.of(0, 4), "b")
    assert sizes(cache) == {"a": QUARTER, "b": QUARTER}
    holder.now = 4_000
    asyncio.run(cache.expire())
    assert not sizes(cache)


def test_rows_that_are_evicted_on_their_way_are_not_kept(holder):
    cache = fetched.Fetched(None, 100 * QUARTER)

    async def purge():
        await cache.evict(list(await cache.evict([])))

    holder.meanwhile = purge
    read(cache, Span())
    assert not sizes(cache)


def test_a_failed_fetch_leaves_nothing(holder):
    cache = fetched.Fetched(None, 100 * QUARTER)

    async def fail():
        raise Unavailable("no holder answers")

    holder.meanwhile = fail
    with pytest.raises(Unavailable):
        read(cache, Span())
    assert not sizes(cache)
