"""Repair and rebalancing: every file gets its copies on a triple, and a segment's are at home."""

import asyncio
import logging
import math
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Container, Iterator, Sequence
from functools import partial
from itertools import chain
from typing import NamedTuple

from msgspec.structs import replace

from medoid.catalog.clock import Clock, floor_allows
from medoid.catalog.data import BATCHES, BLOBS, HEADS, Batch, Collection, File, Head
from medoid.catalog.holds import UNKNOWN
from medoid.catalog.layout import Layout
from medoid.catalog.mends import MENDS, mend_name
from medoid.catalog.placement import TRIPLES, Triples
from medoid.catalog.purges import PURGES
from medoid.catalog.tables import Stored
from medoid.coordinator.context import Context
from medoid.coordinator.data.fencing.whereabouts import identify
from medoid.coordinator.data.layouts import Layouts
from medoid.coordinator.data.replicas.files import Replicas
from medoid.coordinator.data.replicas.homes import Placement
from medoid.coordinator.data.replicas.targets import hash_of
from medoid.coordinator.upkeep.copying import Copying
from medoid.coordinator.upkeep.held import Held, uncleared
from medoid.coordinator.upkeep.survey import Listed, Listing, Survey
from medoid.coordinator.upkeep.throttle import in_waves, pace
from medoid.errors import Error
from medoid.net.loops import breathing
from medoid.protocol.copies import COPIES, QUORUM, copies_of
from medoid.protocol.files import Copy

log = logging.getLogger(__name__)

_RATE = 100e6
_LANES = 4
_MOST_PLANNED = 20_000
_OTHERS_FIRST = 60.0  # seconds for which a node that failed to copy a file is its last choice


class _Asked(NamedTuple):
    """The nodes that must copy a file or vouch for their copy, those that lack it first."""

    nodes: list[str]
    are_all: bool = False
    """If three or more of them have it afterwards, any other holder is dropped."""


class Repair:
    def __init__(
        self, context: Context, clock: Clock, replicas: Replicas, layouts: Layouts, survey: Survey
    ) -> None:
        self._context = context
        self._clock = clock
        self._replicas = replicas
        self._layouts = layouts
        self._survey = survey
        self._failed: dict[tuple[str, str], float] = {}
        """When a node last failed to copy a file."""
        self.copying = Copying(context.peers, _RATE / _LANES)
        self._placement = Placement([])
        self._draining: set[str] = set()
        self._sent = Counter[str]()
        """The bytes that this wave has ordered for each node."""

    async def run(self, listing: Listing) -> bool:
        """One wave of work, the files with the fewest copies first. True if it got anything done."""
        gone, recent = self._context.members.absences.record.gone, time.monotonic() - _OTHERS_FIRST
        self._failed = {pair: when for pair, when in self._failed.items() if when > recent}
        self._sent.clear()
        if not (listing.files or listing.exposed):
            return False
        self._placement, plans = await self._replicas.placement(), []
        machines = len({node.machine for node in self._replicas.open_nodes() if node.name not in gone})
        self._draining = {name for name, node in self._survey.nodes.items() if node.draining}
        short = await self._survey.short(listing)
        may_rehome = listing.layouts and machines >= COPIES and not self._context.members.are_too_few()
        rehomed = await self._rehome(listing) if may_rehome else []
        async for listed in breathing(listing.files):
            if listed.homes and listed.record in rehomed:
                continue
            if self._is_settled(listed, machines, short) or not self._sources(listed.file):
                continue
            if (asked := self._nodes_to_ask(listed, gone)).nodes:
                plans.append((self._urgency(listed.file, asked.nodes), listed, asked))
        async for listed in breathing(listing.exposed):
            nodes = [n for n in self._nodes_to_ask(listed, gone).nodes if n not in listed.file.holders]
            if nodes and self._survey.copies(listed.file):
                plans.append((self._urgency(listed.file, nodes), listed, _Asked(nodes)))
        if not plans:
            return bool(rehomed)
        plans = sorted(plans, key=lambda plan: plan[0])[:_MOST_PLANNED]
        moved: defaultdict[str, dict[File, File]] = defaultdict(dict)
        progress = bool(rehomed)

        async def mend(listed: Listed, asked: _Asked) -> None:
            nonlocal progress
            if isinstance(listed.record, Held):
                copied = await self._copy_held(listed.file, asked, stamp)
                progress |= copied
                return
            if await self._is_sealed(listed.record):
                return
            file = await self._copy(listed.file, asked, stamp, listed.record)
            progress |= file is not None
            if file and file != listed.file:
                if isinstance(listed.record, Stored):
                    await self._commit(listed.record, file, stamp)
                else:
                    moved[listed.record.uid][listed.file] = file

        async with self._clock.stamp() as stamp:
            is_hunted = await self._hunted() if listing.exposed else None
            work = [
                (self._survey.nodes[asked.nodes[0]].box, listed.file.size, partial(mend, listed, asked))
                for _, listed, asked in plans
                if not (is_hunted and isinstance(listed.record, Held) and is_hunted(listed.record))
            ]
            await in_waves(
                work, _RATE, _LANES, {node.box: node.cores for node in self._survey.nodes.values()}
            )
            for collection, _ in listing.layouts:
                if collection.uid in moved:
                    await self._update(
                        collection, partial(Layout.with_files, moved=moved[collection.uid]), stamp
                    )
        return progress

    async def _rehome(self, listing: Listing) -> list[Collection]:
        members, placement, rehomed = self._context.members, self._placement, []
        if placement.triples != members.triples.record.triples:
            put = TRIPLES.put("", Triples(placement.triples))
            await self._context.etcd.txn([TRIPLES.unchanged(members.triples)], [put])
        for collection, layout in listing.layouts:
            if layout.placed_on != placement.fingerprint:
                homes, placed_on = await self._replicas.homes(collection.uid, layout.partition_homes())
                change = partial(Layout.with_homes, homes=homes, placed_on=placed_on)
                async with self._clock.stamp() as stamp:
                    if await self._update(collection, change, stamp):
                        rehomed.append(collection)
        return rehomed

    def _is_settled(self, listed: Listed, machines: int, short: Container[str]) -> bool:
        file, homes = listed.file, listed.homes
        if file.name in short or not self._draining.isdisjoint(file.holders):
            return False
        if homes:
            return len(file.holders) == COPIES and set(homes) == set(file.holders)
        wanted = max(COPIES, min(copies_of(file.name), machines))
        return len(file.holders) == self._survey.copies(file) == wanted and self._may_stay(listed)

    def _may_stay(self, listed: Listed) -> bool:
        """A batch will be sealed before it is worth moving."""
        is_batch = isinstance(listed.record, Stored) and isinstance(listed.record.record, Batch)
        return is_batch or self._placement.has_triple(listed.file.holders)

    async def _is_sealed(self, record: object) -> bool:
        """Whether it lists a batch that has been sealed since the survey. Those are deleted at once."""
        if not (isinstance(record, Stored) and isinstance(record.record, Batch)):
            return False
        head = await HEADS.get(self._context.etcd, record.key.partition("/")[0])
        return head is None or record.created <= head.record.sealed_through

    def _sources(self, file: File) -> list[str]:
        survey = self._survey
        listed = [name for name in file.holders if survey.has(name, file)]
        return listed or survey.showing(file)

    def _urgency(self, file: File, nodes: Sequence[str]) -> tuple[float, int]:
        """What has just failed comes last, or it could use up every wave."""
        if nodes[0] in self.copying.late:
            return math.inf, 0
        return max(self._failed.get((name, file.name), -math.inf) for name in nodes), self._survey.copies(
            file
        )

    def _nodes_to_ask(self, listed: Listed, gone: frozenset[str]) -> _Asked:
        file, survey = listed.file, self._survey
        wanted, answering = dict[str, str](), list[str]()
        # Silent holders get their time, unless that would leave the file unreadable beside unlisted copies.
        awaited = file.holders if survey.copies(file) else ()
        is_last = survey.copies(file) == 1  # so it gets a second at once, if need be beside a silent holder
        homes = listed.homes or self._placement.homes_near(file.holders, hash_of(file.name))

        def spares() -> Iterator[str]:
            yield from (target.name for target in self._replicas.targets(homes, key=file.name))
            yield from survey.nodes  # those few may all be full

        def in_order() -> Iterator[str]:
            failed, crowding = [], []
            for name in chain(homes, file.holders, spares()):
                if (name, file.name) in self._failed or name in self.copying.late:
                    failed.append(name)
                elif len(wanted) >= COPIES - 1 and survey.domains.copies([*wanted.values(), name]) < COPIES:
                    crowding.append(name)  # it would leave them all in one rack
                else:
                    yield name
            yield from failed + crowding

        for name in in_order():
            node, held = survey.nodes.get(name), survey.holdings.get(name)
            if node is None or held is None or node.draining or name in gone:
                continue
            if not held.answers:
                if name in awaited:
                    wanted.setdefault(node.machine, name)
            elif file.name in held.names or self._has_room(name, file):
                is_second = is_last and all(survey.nodes[each].machine != node.machine for each in answering)
                if node.machine not in wanted or (is_second and len(answering) < QUORUM):
                    answering.append(name)
                wanted.setdefault(node.machine, name)
            if len(wanted) >= copies_of(file.name) and len(answering) >= QUORUM:
                break
        needy = [name for name in answering if name not in file.holders or not survey.has(name, file)]
        are_enough = answering == [*wanted.values()] and survey.domains.copies(answering) >= COPIES
        if are_enough and set(answering) != set(file.holders):
            # A holder is dropped only once three or more others have just verified their copies.
            return _Asked(needy + [name for name in answering if name not in needy], are_all=True)
        return _Asked(needy)

    def _has_room(self, node: str, file: File) -> bool:
        """Only a file with a single copy may have the reserve."""
        held, is_last = self._survey.holdings[node], self._survey.copies(file) < QUORUM
        reserve = held.space.reserve if held.space and is_last else 0
        return not held.full and self._sent[node] + file.size <= held.room + reserve

    async def _copy(self, file: File, asked: _Asked, stamp: int, record: object = None) -> File | None:
        """The file with its new holders, or None if nothing was gained."""
        survey, sources = self._survey, self._sources(file)
        members = self._context.members.nodes  # unlike the survey's, they are no older than the stamp
        nodes = [name for name in asked.nodes if name in members and not members[name].draining]
        nodes = [name for name in nodes if name not in self.copying.late]
        order = Copy(self._replicas.ref(replace(file, holders=tuple(sources))), stamp)

        async def copy_to(name: str) -> bool:
            if not survey.has(name, file):
                if not self._has_room(name, file):  # the plan did not know of this wave, or a backup's sizes
                    self._failed[name, file.name] = time.monotonic()
                    return False
                self._sent[name] += file.size
            try:
                await self.copying.order(survey.nodes[name], order)
            except Error as error:
                if not await self._is_sealed(record):
                    log.warning("%s cannot copy %s: %s", name, file.name, error)
                self._failed[name, file.name] = time.monotonic()
                return False
            return True

        done = [
            name for name, ok in zip(nodes, await asyncio.gather(*map(copy_to, nodes)), strict=True) if ok
        ]
        if asked.are_all and survey.domains.copies(done) >= COPIES and set(done) != set(file.holders):
            former = dict.fromkeys(name for name in file.struck + file.holders if name in survey.holdings)
            struck = tuple(name for name in former if not survey.holdings[name].answers)
            return replace(file, holders=tuple(done), struck=struck)
        if all(name in file.holders and survey.has(name, file) for name in done):
            return None
        return replace(file, holders=tuple(dict.fromkeys([*file.holders, *done])))

    async def _hunted(self) -> Callable[[Held], bool]:
        """Tells the backups' files that a purge may be hunting down. Ask under a stamp: one that starts its
        hunt later waits for the floor, and so sees the new copies.
        """
        store = self._context.etcd
        purges = [each.record for each in await PURGES.scan(store) if each.record.info.state == "collecting"]
        mends = {each.key: each.record.name for each in await BLOBS.scan(store, MENDS)} if purges else {}

        def is_hunted(held: Held) -> bool:
            surveyed = held.mend_blob.record.name if held.mend_blob else None
            is_stale = mends.get(mend_name(held.backup, held.uid)) != surveyed
            return any(
                held.uid == UNKNOWN or (held.uid == purge.uid and (is_stale or uncleared(purge, [held])))
                for purge in purges
            )

        return is_hunted

    async def _copy_held(self, file: File, asked: _Asked, stamp: int) -> bool:
        """A restore finds a file by its name on any node, so there is nothing to record."""
        survey, start = self._survey, time.monotonic()
        try:
            found = await identify(self._context, file.name, [n for n in file.holders if survey.has(n, file)])
        except Error as error:
            log.warning("%s", error)
            return False
        copied = await self._copy(replace(found, holders=file.holders), asked, stamp)
        await pace(start, found.size, _RATE, _LANES)  # the wave did not know its size
        return copied is not None

    async def _commit(self, stored: Stored, file: File, stamp: int) -> None:
        key, record = stored.key, stored.record
        if isinstance(record, Batch):
            unchanged, put = BATCHES.unchanged(stored), BATCHES.put(key, replace(record, file=file))
        elif isinstance(record, Head):
            unchanged, put = HEADS.unchanged(stored), HEADS.put(key, replace(record, layout=file))
        else:
            unchanged, put = BLOBS.unchanged(stored), BLOBS.put(key, file)
        await self._context.etcd.txn([unchanged, floor_allows(stamp)], [put])

    async def _update(self, collection: Collection, change: Callable[[Layout], Layout], stamp: int) -> bool:
        try:
            return await self._layouts.update(collection, lambda head, layout: (head, change(layout)), stamp)
        except Error as error:
            log.warning("the layout of %s stays as it is: %s", collection.name, error)
            return False
