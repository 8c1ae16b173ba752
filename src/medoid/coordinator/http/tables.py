"""Replies too large to hold at once."""

from collections.abc import AsyncIterator

import pyarrow as pa
from aiohttp import web

from medoid.api.jobs import ARROW
from medoid.api.results import json_lines

_ROWS_AT_ONCE = 8_192


async def stream_tables(request: web.Request, tables: AsyncIterator[pa.Table]) -> web.StreamResponse:
    """Send one or more tables as one Arrow stream if the client accepts that, else as JSON lines.

    Nothing is sent before the first table is there, so an early error is an ordinary reply.
    A later one breaks the connection.
    """
    table = await anext(tables)
    as_arrow = ARROW in request.headers.get("Accept", "")
    response = web.StreamResponse(headers={"Content-Type": ARROW if as_arrow else "application/jsonl"})
    await response.prepare(request)
    if as_arrow:
        await response.write(memoryview(table.schema.serialize()))
    while table is not None:
        for batch in table.to_batches(_ROWS_AT_ONCE):
            await response.write(memoryview(batch.serialize()) if as_arrow else json_lines(batch))
        table = await anext(tables, None)
    return response
