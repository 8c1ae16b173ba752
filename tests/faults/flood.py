"""One team sends more small inserts than the cluster can take, over plain HTTP, and never repeats one."""

import asyncio
import contextlib
import itertools
import resource
import ssl
import threading

import aiohttp

import medoid

_FIRST, _MOST = 1_000, 8_000  # callers; they double until some are turned away
_DOUBLE_AFTER = 6.0  # seconds, since a line sheds once its first has waited for 4


@contextlib.contextmanager
def flooding(user, urls, token, ca_file, rng):
    """The block begins once requests are being shed. A 429 must have stored nothing."""
    shedding, ended, shape = threading.Event(), threading.Event(), user.shape
    resource.setrlimit(resource.RLIMIT_NOFILE, (most := resource.getrlimit(resource.RLIMIT_NOFILE)[1], most))

    async def insert(session, url):
        numbers = rng.sample(range(2 * shape.rows), 2)
        with user._operation("insert", numbers=numbers, loading=True) as reply:
            rows = user.table(shape.make(numbers, reply["op"])).to_pylist()
            path = f"{url}/v1/collections/{shape.collection}/rows?request_id=flood-{reply['op']}"
            try:
                async with session.post(path, json={"rows": rows}) as answer:
                    text = await answer.text()
            except (aiohttp.ClientError, OSError) as error:
                raise medoid.Unavailable(repr(error)) from None
            if answer.status == 429:
                reply["shed"] = True
                shedding.set()
            if answer.status != 200:
                raise {429: medoid.Busy, 503: medoid.Unavailable}.get(answer.status, RuntimeError)(text)
        return "error" not in reply

    async def call(session, url):
        while not ended.is_set():
            if not await insert(session, url):
                await asyncio.sleep(1 + rng.random())

    async def crowd():
        connector = aiohttp.TCPConnector(limit=0, ssl=ssl.create_default_context(cafile=ca_file))
        headers, doors = {"Authorization": f"Bearer {token}"}, itertools.cycle(urls)
        async with aiohttp.ClientSession(connector=connector, headers=headers) as session:
            callers = []
            while not shedding.is_set() and len(callers) < _MOST:
                callers += [
                    asyncio.create_task(call(session, next(doors))) for _ in range(len(callers) or _FIRST)
                ]
                await asyncio.sleep(_DOUBLE_AFTER)
            await asyncio.gather(*callers)

    thread = threading.Thread(target=asyncio.run, args=[crowd()], daemon=True)
    thread.start()
    try:
        assert shedding.wait(10 * _DOUBLE_AFTER), "no request was turned away, so this tested nothing"
        yield
    finally:
        ended.set()
        thread.join()
