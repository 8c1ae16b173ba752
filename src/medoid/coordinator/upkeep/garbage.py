"""Deleting the copies that the catalog does not list and, being below the floor, never will."""

import asyncio
import contextlib
import time
from collections import defaultdict
from collections.abc import Container, Sequence
from itertools import chain
from typing import NamedTuple

from medoid.catalog.clock import Clock
from medoid.catalog.fallbacks import Base
from medoid.catalog.holds import LEDGER
from medoid.catalog.losses import ACCEPTED, CONTENTS, PRINTS_KIND
from medoid.catalog.rolls import PUBLISHED, is_roll
from medoid.catalog.segment_names import is_anothers_segment, is_segment
from medoid.coordinator.context import Context
from medoid.coordinator.data.fencing.generations import names_lost
from medoid.coordinator.data.fencing.roll import Rolls
from medoid.coordinator.upkeep.graces import Graces
from medoid.coordinator.upkeep.held import HeldFiles
from medoid.coordinator.upkeep.survey import Listing, Survey
from medoid.errors import Error
from medoid.net.loops import breathing
from medoid.protocol.files import ANY_STAMP, REMOVE, Remove

_GRACE = 30.0
_BACKED_UP_A_SECOND = 5_000  # files' records, on a busy machine


def grace(files: int) -> float:
    """Seconds in which running jobs and backups can still use a replaced file, in a catalog of so many."""
    return _GRACE + files / _BACKED_UP_A_SECOND


class Kept(NamedTuple):
    """What one base of a fallback needs."""

    uid: str
    base: Base
    sizes: dict[str, int]
    """Of its segments and of the later batches, by name."""
    is_unread: bool
    """Its layout is out of reach, so any segment of the collection may be one of them."""

    def among(self, names: set[str], machine: str) -> set[str]:
        found = names & {self.base.layout.name} if self.base.layout else set()
        if machine not in self.base.takers:
            found |= names & self.sizes.keys()
            if self.is_unread:
                found |= {
                    name for name in names if is_segment(name) and not is_anothers_segment(name, self.uid)
                }
        return found


class Garbage:
    def __init__(self, context: Context, clock: Clock, held: HeldFiles, survey: Survey, rolls: Rolls) -> None:
        self._rolls = rolls
        self._context = context
        self._clock = clock
        self._held = held
        self._survey = survey
        self._graces = Graces(context.etcd, clock)
        self._with_fallbacks: set[str] = set()

    def forget(self) -> None:
        """Go by the catalog's note next time, since a file may be listed while nobody looks."""
        self._graces.forget()

    async def collect(
        self, listing: Listing, spared_nodes: Container[str], kept: Sequence[Kept] = ()
    ) -> None:
        survey, now, wait = self._survey, time.monotonic(), grace(len(listing.files))
        listed, weak, expected = set(), set(), defaultdict(set)
        short = await survey.short(listing)
        async for item in breathing(listing.files):
            listed.add(name := item.file.name)
            if name in short or is_roll(name):
                weak.add(name)  # a stray copy may be the one that saves it, or that a restore finds
            for holder in item.file.holders:
                expected[holder].add(name)
        # Another catalog's files are not ours to judge, and nor is what an unread layout may list.
        ours = self._clock.time.catalog + "-"
        abandoned = tuple({f"{catalog}-" for catalog in listing.abandoned} - {ours})
        unlisted, due, spared = dict[str, dict[str, str]](), {}, set[str]()
        # A silent disk may have an earlier roll. With the later ones gone from the nodes that it names, a
        # restore with no location would take it for the last, and not know that newer nodes are missing.
        is_silent = not all(held.answers for held in survey.holdings.values())
        keeps_rolls = is_silent and not await PUBLISHED.get(self._context.etcd, "")
        async for node, held in breathing(survey.holdings.items(), lambda each: len(each[1].names)):
            stray = (held.names - expected[node] - weak).union(set(held.damaged) - expected[node] - weak)
            if keeps_rolls:
                stray = {name for name in stray if not is_roll(name)}
            unlisted[node] = {
                f"{node}/{name}" if name in listed else name: name  # an unlisted file's copies share a grace
                for name in stray
                if name.startswith((ours, *abandoned)) and not listing.may_have_missed(name)
            }
        mended = await self._mended_since(listing, kept)
        over = await self._graces.over(chain.from_iterable(unlisted.values()), now, wait)
        async for node, its in breathing(unlisted.items(), lambda each: len(each[1])):
            names = {name for key, name in its.items() if key in over}
            for uid in mended:
                names = {name for name in names if not is_segment(name) or is_anothers_segment(name, uid)}
            for each in kept if names else ():
                names -= each.among(names, survey.nodes[node].machine) - listed
            if names and survey.holdings[node].answers and node not in spared_nodes:
                due[node] = names
        if due and (held_files := await self._held_files()) is not None:
            spared = held_files - listed
            if any(f"-{PRINTS_KIND}-" in name for names in due.values() for name in names):
                unsealed = await CONTENTS.scan(self._context.etcd)
                spared |= {each.record.kept_in.name for each in unsealed if each.record.kept_in}
            # Another catalog's clock says nothing about ours, so its stamps do not count.
            await asyncio.gather(
                *(
                    self._remove(node, {name for name in names if name.startswith(prefix)} - spared, floor)
                    for node, names in due.items()
                    for prefix, floor in ((ours, listing.floor), (abandoned, ANY_STAMP))
                )
            )
        await self._graces.note(listing.floor, spared)

    async def _mended_since(self, listing: Listing, kept: Sequence[Kept]) -> set[str]:
        """The collections that may list old segments again, after a loss. The floor does not stop that."""
        before, self._with_fallbacks = self._with_fallbacks, {each.uid for each in kept}
        accepted = (
            each for each in await ACCEPTED.scan(self._context.etcd) if each.revision > listing.revision
        )
        return (before - self._with_fallbacks).union(each.key.rstrip("/") for each in accepted)

    async def _held_files(self) -> set[str] | None:
        """None while the recovery location lacks a mend, as a restore would then need what that replaced."""
        holds = await self._held.read()
        mended = max((each.mend_blob.revision for each in holds if each.mend_blob), default=0)
        if roll := await PUBLISHED.get(store := self._context.etcd, ""):
            # A mend's record also changes when repair moves a copy, and that calls for no new roll.
            if roll.record.revision < mended and not await self._rolls.is_published():
                return None
            # A restore would hold a released backup again, and purges would wait for its deleted files.
            if (ledger := await LEDGER.get(store, "")) and roll.record.revision < ledger.revision:
                with contextlib.suppress(Error):  # full disks would be worse
                    await self._rolls.publish_changes()
        return set[str]().union(*(each.files for each in holds))

    async def _remove(self, node: str, names: set[str], floor: int) -> None:
        if names:
            with contextlib.suppress(Error):  # the next round finds them again
                info = self._survey.nodes[node]
                if floor == ANY_STAMP:  # an abandoned catalog may have been restored on other members
                    lost = await names_lost(self._context, info)
                    names = {name for name in names if name.partition("-")[0] not in lost}
                await self._context.peers.call(info.url, REMOVE, Remove(list(names), floor))
