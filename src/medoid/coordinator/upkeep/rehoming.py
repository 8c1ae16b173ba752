"""The homes that collections should have after a change of members, worked out in memory.

Copies go to those at once, and a layout learns of them with the holders that it must record anyway. One whose
homes can stay is not written at all.
"""

import asyncio
import math
import time
from collections.abc import Sequence
from typing import NamedTuple

from msgspec.structs import replace

from medoid.catalog.data import Collection
from medoid.catalog.layout import Layout
from medoid.coordinator.data.replicas.homes import Homes, Placement
from medoid.coordinator.upkeep.survey import Listed


class Deal(NamedTuple):
    """Of each partition of one collection."""

    old: list[Homes]
    new: list[Homes]
    placed_on: str

    def apply(self, layout: Layout) -> Layout:
        """A later deal, or a split, that has come first stays."""
        return layout.with_homes(self.new, self.placed_on) if layout.partition_homes() == self.old else layout


class Rehoming:
    def __init__(self) -> None:
        self._deals: dict[str, Deal] = {}
        """The last of each collection, by uid."""

    def forget_all_but(self, uids: set[str]) -> None:
        self._deals = {uid: deal for uid, deal in self._deals.copy().items() if uid in uids}

    async def plan(
        self, placement: Placement, layouts: Sequence[tuple[Collection, Layout]], seconds: float = math.inf
    ) -> "NewHomes":
        """For those of the collections that are reached in so many seconds."""
        found, stop = NewHomes(), time.monotonic() + seconds
        stale = [(each, layout) for each, layout in layouts if layout.placed_on != placement.fingerprint]

        def deal_all() -> None:
            for collection, layout in stale:
                if time.monotonic() > stop:
                    return
                deal, old = self._deals.get(uid := collection.uid), layout.partition_homes()
                if not (deal and deal.placed_on == placement.fingerprint and deal.old == old):
                    deal = self._deals[uid] = Deal(old, placement.deal(old, uid), placement.fingerprint)
                if deal.new != old:
                    found.add(uid, layout, deal)

        if stale:
            await asyncio.to_thread(deal_all)
        return found


class NewHomes:
    """Of the collections whose homes change."""

    def __init__(self) -> None:
        self.deals: dict[str, Deal] = {}
        self._of_segments: dict[str, Homes] = {}

    def add(self, uid: str, layout: Layout, deal: Deal) -> None:
        self.deals[uid] = deal
        self._of_segments |= {segment.file.name: homes for segment, homes in deal.apply(layout).stored()}

    def of(self, listed: Listed) -> Listed:
        homes = self._of_segments.get(listed.file.name)
        return listed if homes is None else replace(listed, homes=homes)
