"""Replies too large to hold at once."""

import asyncio
import functools
import io
import itertools
import re
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
from aiohttp import HttpVersion11, web

from medoid.api import headers
from medoid.api.export import PARQUET, Contents, ExportWriter
from medoid.api.jobs import ARROW
from medoid.api.results import json_lines, json_pieces, slices
from medoid.coordinator.http.routes import STILL_ALLOWED
from medoid.errors import BadRequest
from medoid.net.wire import SLICE
from medoid.rows.ipc import decode_table

_ROWS_AT_ONCE = 8_192
_END_OF_STREAM = b"\xff\xff\xff\xff\0\0\0\0"  # optional in Arrow, but 0.4.0's readers want it
_STALLED = 120.0  # seconds for a reader to take one slice
# Making JSON holds the GIL. With one thread and small pieces, the event loop never waits long for it.
_ENCODER = ThreadPoolExecutor(1, "json")

Guard = Callable[[], Awaitable[None]]
"""Raises if no more may be sent."""


def rows_to_skip(request: web.Request) -> int:
    if not re.fullmatch("[0-9]{1,18}", text := request.headers.get(headers.SKIP, "0")):
        raise BadRequest(f"{headers.SKIP} must be a number of rows")
    return int(text)


async def stream_tables(
    request: web.Request, tables: AsyncIterator[pa.Table], check: Guard, passed: int = 0
) -> web.StreamResponse:
    """Send one or more tables as one Arrow stream if the client accepts that, else as JSON lines.

    Nothing is sent before the first table is there, so an early error is an ordinary reply.
    A later one breaks the connection. `passed` of the rows to skip are not among the tables.
    """
    skip = rows_to_skip(request)
    table = await _first(request, tables)
    while passed + len(table) < skip and (following := await anext(tables, None)) is not None:
        passed, table = passed + len(table), following
    table = table[min(skip - passed, len(table)) :]
    as_arrow = ARROW in request.headers.get("Accept", "")
    response = web.StreamResponse(headers={"Content-Type": ARROW if as_arrow else "application/jsonl"})
    response.headers.update({headers.SKIP: str(skip), "Vary": headers.SKIP})
    await response.prepare(request)
    if as_arrow:
        await _send(request, response, check, table.schema.serialize())
    while table is not None:
        if as_arrow:
            for batch in table.to_batches(_ROWS_AT_ONCE):
                await _send(request, response, check, batch.serialize())
        else:
            await _send_json(request, response, check, map(json_lines, slices(table)))
        table = await anext(tables, None)
    if as_arrow:
        await _send(request, response, check, _END_OF_STREAM)
    return response


async def send_bytes(
    request: web.Request, data: pa.Buffer | bytes, kind: str, check: Guard
) -> web.StreamResponse:
    response = web.StreamResponse(headers={"Content-Type": kind, "Content-Length": str(len(data))})
    await response.prepare(request)
    await _send(request, response, check, data)
    return response


async def send_result(request: web.Request, stored: pa.Buffer, check: Guard) -> web.StreamResponse:
    """A result table's bytes, as they are if the client accepts Arrow, else as one JSON object."""
    if ARROW in request.headers.get("Accept", ""):
        return await send_bytes(request, stored, ARROW, check)
    pieces = json_pieces(decode_table(stored))
    first = await asyncio.get_running_loop().run_in_executor(_ENCODER, next, pieces)
    response = web.StreamResponse(headers={"Content-Type": "application/json"})
    await response.prepare(request)
    await _send_json(request, response, check, itertools.chain([first], pieces))
    return response


async def _send_json(
    request: web.Request, response: web.StreamResponse, check: Guard, pieces: Iterator[bytes]
) -> None:
    loop = asyncio.get_running_loop()
    while piece := await loop.run_in_executor(_ENCODER, next, pieces, b""):
        await _send(request, response, check, piece)


async def stream_parquet(
    request: web.Request, tables: AsyncIterator[pa.Table], contents: Contents, check: Guard
) -> web.StreamResponse:
    """Send a snapshot's rows as one file of an export. Errors go as in `stream_tables`."""
    table = await _first(request, tables)
    response = web.StreamResponse(headers={"Content-Type": PARQUET})
    await response.prepare(request)
    unsent = io.BytesIO()
    writer = ExportWriter(unsent, contents.schema, contents.stamp, source=contents.origin)

    async def send_after(step: Callable[[], None]) -> None:
        await asyncio.to_thread(step)
        await _send(request, response, check, unsent.getvalue())
        unsent.seek(0)  # Arrow counts the file's offsets itself
        unsent.truncate()

    while table is not None:
        await send_after(functools.partial(writer.write, table))
        table = await anext(tables, None)
    await send_after(writer.finish)
    return response


async def _first(request: web.Request, tables: AsyncIterator[pa.Table]) -> pa.Table:
    if request.version < HttpVersion11:
        raise BadRequest("this needs HTTP/1.1, since under 1.0 a reply that broke off would look whole")
    return await anext(tables)


async def _send(
    request: web.Request, response: web.StreamResponse, check: Guard, data: pa.Buffer | bytes
) -> None:
    """aiohttp would wait for ever for a reader, who meanwhile holds memory and a place among the jobs."""
    view = memoryview(data)
    try:
        for start in range(0, len(view), SLICE):
            await request[STILL_ALLOWED]()
            await check()
            async with asyncio.timeout(_STALLED):
                await response.write(view[start : start + SLICE])
    except TimeoutError:
        if request.transport:
            request.transport.abort()  # closing would wait for the unsent bytes
        raise
