"""Repair gives every file three copies, and rebalancing puts them on a triple, or at a segment's homes.

Rebalancing also adds the fourth and fifth copies of layouts and the like. The two work side by side, in waves
of their own, so neither waits for the other. A file is in one or the other.
"""

import asyncio
import logging
import math
import time
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from functools import partial
from itertools import chain
from typing import NamedTuple

from msgspec.structs import replace

from medoid.catalog.clock import Clock
from medoid.catalog.data import BLOBS, HEADS, Batch, Collection, File, Head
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
from medoid.coordinator.upkeep.recording import Recorder
from medoid.coordinator.upkeep.rehoming import NewHomes, Rehoming
from medoid.coordinator.upkeep.survey import Listed, Listing, Survey
from medoid.coordinator.upkeep.throttle import WAVE, in_waves, pace
from medoid.errors import Error
from medoid.net.loops import breathing, for_callers
from medoid.protocol.copies import COPIES, QUORUM, copies_of
from medoid.protocol.files import Copy

log = logging.getLogger(__name__)

_RATE = 100e6
_LANES = 4
_MOST_PLANNED = 20_000
_OTHERS_FIRST = 60.0  # seconds for which a node that failed to copy a file is its last choice
_DEALING = 0.5  # seconds that repair spends on finding new homes. The other collections make do with spares


class _Asked(NamedTuple):
    """The nodes that must copy a file or vouch for their copy, those that lack it first."""

    nodes: list[str]
    are_all: bool = False
    """If three or more of them have it afterwards, any other holder is dropped."""


class _Plan(NamedTuple):
    rank: tuple[float, int]
    """The lowest goes first."""
    box: str
    listed: Listed
    asked: _Asked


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
        self._rehoming = Rehoming()
        self._machines = 0
        """That take files."""
        self._may_rehome = False
        self._sent = Counter[str]()
        """The bytes that have been ordered for each node since the survey."""
        self._rebalancing: asyncio.Task[bool] | None = None
        self.is_needed = False
        """The last survey found copies that can be made again."""

    async def run(self, listing: Listing) -> bool:
        """One wave of repair, with one of rebalancing beside it. True if either is getting anything done."""
        await self._prepare(listing)
        short, lacking, others = await self._survey.short(listing), list[Listed](), list[Listed]()
        async for listed in breathing(chain(listing.files, listing.exposed)):
            (lacking if listed.file.name in short else others).append(listed)
        harmed = {each.record.uid for each in lacking if isinstance(each.record, Collection)}
        homes = await self._new_homes([each for each in listing.layouts if each[0].uid in harmed], _DEALING)
        repairs = await self._plan(lacking, homes, self._survey.copies)
        self.is_needed = any(plan.rank[0] == -math.inf for plan in repairs)
        # The listing may be older than the last wave's commits, so the next wave needs the next listing.
        if self._rebalancing is None:
            self._rebalancing = for_callers(self._rebalance(listing, others, _collections_in(repairs)))
        rebalancing = self._rebalancing
        if not (progress := await self._wave(repairs, homes)):
            await asyncio.wait([rebalancing], timeout=WAVE)  # in place of the steward's rest
        if not rebalancing.done():
            return True
        self._rebalancing = None
        return rebalancing.result() or progress

    async def _prepare(self, listing: Listing) -> None:
        members, recent = self._context.members, time.monotonic() - _OTHERS_FIRST
        self._failed = {pair: when for pair, when in self._failed.items() if when > recent}
        self._sent.clear()
        self._rehoming.forget_all_but(set(listing.collections))
        if not (listing.files or listing.exposed):
            return
        self._placement, gone = await self._replicas.placement(), members.absences.record.gone
        self._machines = len({node.machine for node in self._replicas.open_nodes() if node.name not in gone})
        self._may_rehome = bool(listing.layouts) and self._machines >= COPIES and not members.are_too_few()
        if self._may_rehome and self._placement.triples != members.triples.record.triples:
            put = TRIPLES.put("", Triples(self._placement.triples))
            await self._context.etcd.txn([TRIPLES.unchanged(members.triples)], [put])

    async def _new_homes(self, layouts: list[tuple[Collection, Layout]], seconds: float) -> NewHomes:
        return await self._rehoming.plan(self._placement, layouts if self._may_rehome else [], seconds)

    async def _rebalance(self, listing: Listing, files: list[Listed], in_repair: set[str]) -> bool:
        leaving = {name for name, node in self._survey.nodes.items() if node.draining}

        def rank(file: File) -> int:
            """Drains go first, and then further copies."""
            if leaving.isdisjoint(file.holders):
                return int(self._survey.copies(file) >= self._wanted(file))
            return -len(leaving.intersection(file.holders))

        homes = await self._new_homes(listing.layouts, math.inf)
        unsettled = [
            listed
            async for listed in breathing(files)
            if not (leaving.isdisjoint(listed.file.holders) and self._is_in_place(homes.of(listed)))
        ]
        moves = await self._plan(unsettled, homes, rank)
        unmoved = homes.deals.keys() - _collections_in(moves) - in_repair
        collections = [listing.collections[uid] for uid in sorted(unmoved)]
        return await self._wave(moves, homes, collections, gives_way=lambda: self.is_needed)

    async def _plan(self, files: list[Listed], homes: NewHomes, rank: Callable[[File], int]) -> list[_Plan]:
        gone, plans = self._context.members.absences.record.gone, list[_Plan]()
        async for listed in breathing(map(homes.of, files)):
            file = listed.file
            if not (self._survey.copies(file) if isinstance(listed.record, Held) else self._sources(file)):
                continue
            asked = self._nodes_to_ask(listed, gone)
            if isinstance(listed.record, Held):
                asked = _Asked([name for name in asked.nodes if name not in file.holders])
            if asked.nodes:
                box = self._survey.nodes[asked.nodes[0]].box
                plans.append(_Plan((self._last_failure(file, asked.nodes), rank(file)), box, listed, asked))
        # A segment comes before its layout's own file, since it may have that replaced.
        plans.sort(key=lambda plan: (plan.rank, _is_layout(plan.listed)))
        return plans[:_MOST_PLANNED]

    async def _wave(
        self,
        plans: list[_Plan],
        homes: NewHomes,
        unmoved: Sequence[Collection] = (),
        gives_way: Callable[[], bool] = lambda: False,
    ) -> bool:
        """`unmoved` are the collections that have only new homes to record."""
        if not (plans or unmoved):
            return False
        progress = False
        to_come = Counter(
            (p.listed.record.uid, p.rank) for p in plans if isinstance(p.listed.record, Collection)
        )

        async def carry_out(plan: _Plan) -> None:
            nonlocal progress
            old, record = plan.listed.file, plan.listed.record
            if isinstance(record, Held):
                copied = await self._copy_held(old, plan.asked, stamp)
                progress |= copied
            elif isinstance(record, Collection):
                file = await self._copy(old, plan.asked, stamp)
                progress |= file is not None
                recorder.note_segment(record, old, file or old)
                to_come[record.uid, plan.rank] -= 1
                if not to_come[record.uid, plan.rank]:
                    await recorder.write_layout(record)
            elif not (record.key in recorder.rewritten or await self._is_sealed(record)):
                file = await self._copy(old, plan.asked, stamp, record)
                progress |= file is not None
                if file and file != old:
                    await recorder.write_holders(record, file)

        async with self._clock.stamp() as stamp:
            has_held = any(isinstance(plan.listed.record, Held) for plan in plans)
            is_hunted = await self._hunted() if has_held else None
            recorder = Recorder(self._context.etcd, self._layouts, homes.deals, stamp)
            work = [
                (plan.box, plan.listed.file.size, partial(carry_out, plan))
                for plan in plans
                if not (is_hunted and isinstance(plan.listed.record, Held) and is_hunted(plan.listed.record))
            ]
            work += (("", 0, partial(recorder.write_layout, each)) for each in unmoved)
            cores = {node.box: node.cores for node in self._survey.nodes.values()}
            async with recorder.to_the_end():
                await in_waves(work, _RATE, _LANES, cores, gives_way)
        return progress or bool(recorder.rewritten)

    def _wanted(self, file: File) -> int:
        return max(COPIES, min(copies_of(file.name), self._machines))

    def _is_in_place(self, listed: Listed) -> bool:
        """Of a file that has three copies or more."""
        file, homes = listed.file, listed.homes
        if homes:
            return len(file.holders) == COPIES and set(homes) == set(file.holders)
        return len(file.holders) == self._survey.copies(file) == self._wanted(file) and self._may_stay(listed)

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

    def _last_failure(self, file: File, nodes: Sequence[str]) -> float:
        """What has just failed comes last, or it could use up every wave."""
        if nodes[0] in self.copying.late:
            return math.inf
        return max(self._failed.get((name, file.name), -math.inf) for name in nodes)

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
        nodes = [name for name in nodes if name in survey.holdings and name not in self.copying.late]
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


def _collections_in(plans: list[_Plan]) -> set[str]:
    """The uids of those whose segments they copy."""
    return {plan.listed.record.uid for plan in plans if isinstance(plan.listed.record, Collection)}


def _is_layout(listed: Listed) -> bool:
    return isinstance(listed.record, Stored) and isinstance(listed.record.record, Head)
