"""One team sends more small inserts than the cluster can take, over plain HTTP, and never repeats one.

The callers have a process of their own. Among the workload's threads they would be too slow.
"""

import asyncio
import contextlib
import itertools
import multiprocessing
import os
import random
import resource
import ssl
import time

import aiohttp
import msgspec
import numpy as np
import pyarrow as pa
import uvloop

_FIRST, _MOST = 1_000, 8_000  # callers; they double until some are turned away
_DOUBLE_AFTER = 6.0  # seconds, since a line sheds once its first has waited for 4
_VERSIONS = itertools.count(10_000_000, 1_000_000)  # above the number of any operation
_ERRORS = {429: "Busy", 503: "Unavailable", 0: "Unavailable"}


@contextlib.contextmanager
def flooding(recorder, shape, urls, token, ca_file):
    """The block begins once requests are being shed. A 429 must have stored nothing."""
    spawning = multiprocessing.get_context("spawn")
    shedding, ended, (receiver, sender) = spawning.Event(), spawning.Event(), spawning.Pipe(duplex=False)
    crowd = _Crowd(shape, next(_VERSIONS), shedding, ended)
    spawning.Process(target=crowd.run, args=(urls, token, ca_file, sender), daemon=True).start()
    sender.close()
    try:
        assert shedding.wait(10 * _DOUBLE_AFTER), "no request was turned away, so this tested nothing"
        yield
    finally:
        ended.set()
        calls, zero = receiver.recv(), recorder.zero
        for number, version, start, end, status, text in calls:
            fields = {"numbers": [number], "version": version, "start": start - zero, "end": end - zero}
            if status != 200:
                fields |= {"error": _ERRORS.get(status, str(status)), "message": text, "shed": status == 429}
            recorder.note("insert", collection=shape.name, impatient=True, loading=True, **fields)


class _Crowd:
    def __init__(self, shape, first_version, shedding, ended):
        self._shape, self._first_version, self._shedding, self._ended = shape, first_version, shedding, ended
        self._calls = []

    def run(self, urls, token, ca_file, sender):
        os.setsid()  # Linux shares the cores out by session
        resource.setrlimit(
            resource.RLIMIT_NOFILE, (most := resource.getrlimit(resource.RLIMIT_NOFILE)[1], most)
        )
        uvloop.run(self._grow(itertools.cycle(urls), token, ca_file))
        sender.send(self._calls)

    async def _grow(self, urls, token, ca_file):
        connector = aiohttp.TCPConnector(limit=0, ssl=ssl.create_default_context(cafile=ca_file))
        headers, rows, callers = {"Authorization": f"Bearer {token}"}, self._rows(), []
        async with aiohttp.ClientSession(connector=connector, headers=headers) as session:
            while not self._shedding.is_set() and len(callers) < _MOST:
                more = range(len(callers) or _FIRST)
                callers += [asyncio.create_task(self._call(session, next(urls), rows)) for _ in more]
                await asyncio.sleep(_DOUBLE_AFTER)
            await asyncio.gather(*callers)

    def _rows(self):
        for first in itertools.count(self._first_version, 1000):
            numbers = np.random.default_rng(first).integers(2 * self._shape.rows, size=1000)
            rows = self._shape.make(numbers, np.arange(first, first + 1000))
            columns = {"id": self._shape.ids(numbers), "vector": rows.vectors.tolist(), **rows.attributes()}
            yield from zip(numbers.tolist(), pa.table(columns).to_pylist(), strict=True)

    async def _call(self, session, url, rows):
        while not self._ended.is_set() and multiprocessing.parent_process().is_alive():
            (number, row), start = next(rows), time.monotonic()
            path = f"{url}/v1/collections/{self._shape.collection}/rows?request_id=flood-{row['version']}"
            try:
                async with session.post(path, data=msgspec.json.encode({"rows": [row]})) as answer:
                    status, text = answer.status, await answer.text()
            except (aiohttp.ClientError, OSError) as error:
                status, text = 0, repr(error)
            self._calls.append((number, row["version"], start, time.monotonic(), status, text))
            if status == 429:
                self._shedding.set()
            if status != 200:
                await asyncio.sleep(random.uniform(1, 2))
