"""A table that every box needs. It enters each box once, in pieces, along the grid.

The origin gives each piece to one relay in its row. That one gives it to its column, and each of those to its
row. So no machine sends the table more than a few times over, however many there are.
"""

import asyncio
import contextlib
import itertools
import math
from functools import partial

import pyarrow as pa
from msgspec.structs import replace

from medoid.errors import NotFound, Unavailable
from medoid.net.hedging import Hedges
from medoid.net.loops import Lingering, SingleFlight, all_of
from medoid.net.peers import Peers
from medoid.net.wire import Bytes, WithBulk
from medoid.node.files import Files
from medoid.node.tasks.cache import COPY, KEEP_SECONDS, Cache
from medoid.node.tasks.encoded import Encoded
from medoid.protocol.grid import WIDE, Grid
from medoid.protocol.nodes import is_same_node
from medoid.protocol.outputs import KEEP, PIECE, Loan, Piece, Shared
from medoid.rows.ipc import encode_table

_LEAST_PIECE = 256 << 10
_PIECES = 16  # also for a few boxes: one connection carries a sixth of what a machine can
_PIECE_SECONDS = 3.0
_ATTACHMENT_SECONDS = 20  # the next job may need the same frame
_PATIENCE, _SLOW_RATE = 0.4, 50e6  # seconds, and bytes a second, past which another relay is asked too


def routes(wanted: Shared, relays: list[str], place: int) -> dict[tuple[int, int] | None, list[str]]:
    """The pieces, and the relays between the box at `place` and the origin of each, nearest first."""
    if len(relays) < 2:
        return {None: []}
    grid, size = Grid(len(relays)), wanted.encoded.size if wanted.encoded else 0
    own, origins = (grid.row_of(each)[: grid.width] for each in (place, wanted.origin))
    count = max(1, min(max(grid.width, _PIECES), size // _LEAST_PIECE))
    first = wanted.origin // grid.height if grid.height > 1 else 0
    # In a single row, a few relays share the work of each piece if there are more of them than pieces.
    copies = math.ceil(math.sqrt(grid.width / count)) if grid.height == 1 else 1
    ways: dict[tuple[int, int] | None, list[str]] = {}
    for piece in range(count):
        column = (first + piece + count * (place % copies)) % grid.width
        span = (size * piece // count, size * (piece + 1) // count) if size else None
        ways[span] = [url for url in dict.fromkeys((relays[own[column]], relays[origins[column]])) if url]
    return ways


class Broadcast:
    def __init__(self, url: str, peers: Peers, files: Files, cache: Cache) -> None:
        self._url = url
        self._peers = peers
        self._files = files
        self._cache = cache
        self._loans = SingleFlight[pa.Table]()
        self._copies = SingleFlight[Encoded]()
        self._pieces = Lingering[Bytes](_PIECE_SECONDS)
        self._hedges = Hedges(4)

    async def obtain(self, wanted: Shared, keeper: str | None, relays: list[str]) -> tuple[pa.Table, str]:
        """The table, and a node of this box that holds it. Raises Unavailable or NotFound."""

        async def borrow(keeper: str) -> pa.Table:
            return Encoded.borrowed(*await self._peers.fetch(keeper, KEEP, (wanted, relays), (), 600)).table

        if keeper and not is_same_node(keeper, self._url) and self._peers.is_up(keeper):
            with contextlib.suppress(Unavailable, OSError):
                return await self._loans.run(wanted.key, partial(borrow, keeper)), keeper
        return (await self._keep(wanted, relays)).table, self._url

    async def serve_keep(self, asked: tuple[Shared, list[str]], _: memoryview) -> WithBulk[Loan]:
        return (await self._keep(*asked)).lend()

    async def serve_piece(self, piece: Piece, _: memoryview) -> WithBulk[None]:
        return WithBulk(None, [await self._piece(piece)])

    def _held(self, wanted: Shared) -> Encoded | None:
        held = self._cache.whole(wanted.key, *_lifetime(wanted))
        if held is None or isinstance(held, Encoded):
            return held
        table = self._cache.rows(wanted.key, _lifetime(wanted)[0], keep=0)
        return None if table is None else Encoded(encode_table(table))

    async def _keep(self, wanted: Shared, relays: list[str]) -> Encoded:
        async def fetch() -> Encoded:
            place = relays.index(self._url) if self._url in relays else 0
            ways = routes(wanted, relays, place)
            pieces = await all_of(
                self._fetch(Piece(wanted, span), way, len(relays)) for span, way in ways.items()
            )
            try:
                # Never on disk: the tasks that asked for it hold it in memory anyway, and can share this one.
                size, join = sum(map(len, pieces)), partial(Encoded.joined, pieces)
                copy = await asyncio.to_thread(self._cache.counted, size, join)
            except OSError as error:
                raise Unavailable(f"no room in memory for a table: {error}") from None
            if len(pieces) > 1 and wanted.encoded and copy.digest != wanted.encoded.digest:
                raise Unavailable(f"the pieces of {wanted.key} do not fit together")
            self._cache.put(COPY + wanted.key, copy, *_lifetime(wanted))
            return copy

        return self._held(wanted) or await self._copies.run(wanted.key, fetch)

    async def _fetch(self, piece: Piece, relays: list[str], boxes: int) -> Bytes:
        way = [*(url for url in relays if self._peers.answers(url) and not self._peers.is_ailing(url)), ""]
        asks = [partial(self._ask, url, replace(piece, via=via)) for url, via in itertools.pairwise(way)]
        wanted = piece.table
        size = wanted.file.size if wanted.file else wanted.encoded.size if wanted.encoded else 0
        wait = _PATIENCE + size / _SLOW_RATE * (1 if piece.span else math.sqrt(boxes))
        if boxes >= WIDE:  # it takes three hops, and hundreds that lost patience would swamp the origin
            wait *= 3
        return await self._hedges.first_answer([*asks, partial(self._piece, piece)], wait, wanted.key)

    async def _ask(self, url: str, piece: Piece) -> Bytes:
        if is_same_node(url, self._url):
            return await self._piece(piece)
        return (await self._peers.fetch(url, PIECE, piece, (), 600))[1]

    async def _piece(self, piece: Piece) -> Bytes:
        """From this node's own copy, or else from nearer the origin, so that no wait is circular."""
        wanted, held = piece.table, self._held(piece.table)
        if held and not piece.span:
            return held.data
        if held and piece.span and wanted.encoded and held.digest == wanted.encoded.digest:
            return held.data[slice(*piece.span)]
        if wanted.holder and is_same_node(wanted.holder, self._url):
            raise NotFound(f"{self._url} no longer has {wanted.key}")
        if piece.via:
            fetch = partial(self._fetch, replace(piece, via=""), [piece.via], 1)
        elif wanted.file:
            fetch = partial(self._files.read, wanted.file)
        else:
            fetch = partial(self._ask, str(wanted.holder), piece)
        key = wanted.key, wanted.holder, wanted.encoded, piece.span, piece.via
        return await asyncio.shield(self._pieces.start(key, fetch))


def _lifetime(wanted: Shared) -> tuple[str, float]:
    """Whose release ends a copy, and how long it stays without one."""
    return (wanted.key, _ATTACHMENT_SECONDS) if wanted.file else (wanted.job, KEEP_SECONDS)
