"""A seal's pulls in two hops, so that each of many machines calls only a few dozen.

Neighbouring tablets form a *band*. Each home in a band first gathers the band's rows from its share of the
batches, a *lot*, and keeps them in memory. Each tablet then pulls from the lots of its band. Any lot can be
done without, since its batches are still there. See journal/wide-imports.md.
"""

import asyncio
import contextlib
import logging
import math
import random
import secrets
from collections import defaultdict
from collections.abc import AsyncIterator, Sequence

from medoid.catalog.layout import Layout
from medoid.coordinator.context import Context
from medoid.errors import Unavailable
from medoid.net.loops import all_of
from medoid.protocol.fetching import deadline
from medoid.protocol.files import DROP_LOT, GATHER, BulkBatch, Gather, Lot
from medoid.protocol.grid import WIDE
from medoid.rows.placement import Span

log = logging.getLogger(__name__)

_TRIES = 3

Pulls = tuple[list[BulkBatch], list[Lot]]
"""The batches that a tablet pulls from their holders, and the lots that have the others."""


def bands_of(layout: Layout) -> list[list[int]]:
    """The places of their tablets. There are about as many as each has homes, or one in a small cluster."""
    homes = len({tablet.homes[:1] for tablet in layout.tablets})
    count, bands = math.isqrt(homes) if homes >= WIDE else 1, defaultdict(list)
    for at, tablet in enumerate(layout.tablets):
        bands[tablet.span.first * count // layout.partitions].append(at)
    return list(bands.values())


def in_shares(batches: Sequence[BulkBatch], count: int) -> list[list[BulkBatch]]:
    """At most so many, of about equal bytes. A node's batches stay together."""
    total, before, shares = sum(each.file.size for each in batches), 0, defaultdict(list)
    for each in sorted(batches, key=lambda each: each.file.urls[:1]):
        shares[before * count // total].append(each)
        before += each.file.size
    return list(shares.values())


class Relays:
    def __init__(self, context: Context) -> None:
        self._members, self._peers = context.members, context.peers
        self._drops: set[asyncio.Task[None]] = set()  # the event loop holds tasks only weakly

    @contextlib.asynccontextmanager
    async def gathered(
        self, layout: Layout, band: Sequence[int], batches: Sequence[BulkBatch], is_patient: bool
    ) -> AsyncIterator[Pulls]:
        """The lots are kept for the length of the block."""
        tablets, nodes, lots = [layout.tablets[at] for at in band], self._members.nodes, list[Lot]()
        span = Span(tablets[0].span.first, tablets[-1].span.stop, layout.partitions)
        homes = dict.fromkeys(nodes[name].url for each in tablets for name in each.homes[:1] if name in nodes)
        urls = [url for url in homes if self._peers.is_up(url)]
        urls = urls if 2 * len(urls) > len(homes) else list(homes)  # so many more likely seem down from load

        async def gather(url: str, share: list[BulkBatch]) -> None:
            """Doing without it would multiply the calls, so others are asked first."""
            size = sum(each.file.size for each in share) * span.width // span.partitions
            order = Gather(secrets.token_hex(8), share, span, size, is_patient)
            for _ in range(_TRIES):
                try:
                    await self._peers.call(url, GATHER, order, timeout=2 * deadline(size))
                    return lots.append(Lot(url, order.name, share))
                except Unavailable as error:
                    log.info("a relay for %s has failed: %s", span.named, error)
                    url = random.choice([each for each in urls if self._peers.is_up(each)] or urls)

        try:
            await all_of(
                map(gather, urls, in_shares([each for each in batches if each.is_ranged], len(urls)))
            )
            relayed = {each for lot in lots for each in lot.batches}
            yield [each for each in batches if each not in relayed], lots
        finally:
            for lot in lots:
                self._drops.add(task := asyncio.create_task(self._drop(lot)))
                task.add_done_callback(self._drops.discard)

    async def _drop(self, lot: Lot) -> None:
        with contextlib.suppress(Unavailable):  # it is dropped anyway once nobody asks for it
            await self._peers.call(lot.url, DROP_LOT, lot.name)
