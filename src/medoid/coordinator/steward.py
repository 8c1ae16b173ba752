"""Choosing the steward, and its rounds.

The election only keeps two coordinators from doing the same work. Every step is safe whoever takes it and
however late, so a steward that wakes from a pause finishes its round and does no harm.
"""

import asyncio
import time
from collections.abc import Awaitable, Callable
from functools import partial

from medoid.api.operations import Health
from medoid.catalog import coordinators, etcd, foreign, reruns
from medoid.catalog.backups import RUN_AGAIN, is_being_restored
from medoid.catalog.data import BLOBS, HEADS
from medoid.catalog.links import DECLARED
from medoid.catalog.tables import InBackup, Mirror, Table
from medoid.catalog.turns import Turns
from medoid.coordinator.compute_nodes import ComputeNodes
from medoid.coordinator.data.plane import Data
from medoid.coordinator.losses.accepting import Acceptor
from medoid.coordinator.losses.fallbacks import FallbackKeeper
from medoid.coordinator.losses.precautions import Precautions
from medoid.coordinator.losses.watch import LossWatch
from medoid.coordinator.migration import migrate
from medoid.coordinator.purge.purger import Purger
from medoid.coordinator.purge.returns import Returns
from medoid.coordinator.recovery.lost_catalogs import lost_catalogs
from medoid.coordinator.recovery.missed_purges import MissedPurges
from medoid.coordinator.recovery.unseen_disks import keep_unseen
from medoid.coordinator.transfers.sweeping import Sweeper
from medoid.coordinator.upkeep.absences import record_absences
from medoid.coordinator.upkeep.compaction import Compaction
from medoid.coordinator.upkeep.duties import Failures, each_by_itself
from medoid.coordinator.upkeep.expiry import Expiry
from medoid.coordinator.upkeep.garbage import Garbage
from medoid.coordinator.upkeep.health import check_health, publish_blob_count, publish_health
from medoid.coordinator.upkeep.held import HeldFiles
from medoid.coordinator.upkeep.identities import Identities
from medoid.coordinator.upkeep.ledger import Accountant
from medoid.coordinator.upkeep.removals import DeadCoordinators, remove_dead
from medoid.coordinator.upkeep.repair import Repair
from medoid.coordinator.upkeep.report import Reporter, basis_of
from medoid.coordinator.upkeep.stock import Stocktaker
from medoid.coordinator.upkeep.survey import Listing, Survey
from medoid.errors import Unavailable
from medoid.net.loops import Lingering, every
from medoid.protocol.crews import MANY_NODES
from medoid.protocol.release import RELEASE

STEWARD = Table("chosen-steward", str, InBackup.REBUILT)
_LONGEST_TICK = 3.0  # a pause of the steward is not time in which the cluster ran
_RESIGN_FOR = 3.0
_NODES_A_SECOND, _MOST_FOR_NODES = 100, 8.0  # seconds of rest between surveys
_REST = 5  # times as long as the looking took, so that a large catalog cannot keep a coordinator busy
_LONGEST_REST = 20.0
_LOOKING_SHARE = 0.02  # of a core, for finding that nothing needs compacting
_DUTY_NAMES = {
    "_mend": "repairing or deleting files",
    "_compact": "merging",
    "_expire": "counting usage or expiring records",
    "_purge": "purging",
    "_sweep": "deleting the files of stopped exports",
    "_forget_dropped": "forgetting dropped collections",
    "_migrate": "migrating",
    "_take_precautions": "keeping spare layouts and lists of outdated rows",
    "_identify": "checking the digests of copies",
    "_forget_coordinators": "forgetting dead coordinators",
    "_forget_compute_nodes": "forgetting compute-only nodes",
}


class Steward:
    def __init__(self, data: Data) -> None:
        self._context = context = data.context
        self._data = data
        self._clock = clock = data.clock
        self._layouts = layouts = data.layouts
        replicas, snapshots = data.replicas, data.snapshots
        blobs = Mirror(context.etcd, BLOBS)
        self._held = held = HeldFiles(context.etcd, replicas)
        self._survey = Survey(context, clock, layouts, blobs, held)
        self._health_survey = Survey(context, clock, layouts, blobs, held)
        self._first_survey = Lingering[Health](0)
        self._health_lock = Turns()
        self._repair = Repair(context, clock, replicas, layouts, self._survey)
        self._identities = Identities(context.peers, self._survey)
        self._missed = MissedPurges(data, self._survey)
        self._fallbacks = FallbackKeeper(context.etcd, replicas, self._survey, self._repair.copying)
        self._garbage = Garbage(context, clock, held, self._survey, data.rolls)
        self._returns = Returns(context, self._survey, held)
        self._compaction = Compaction(context, clock, replicas, layouts, snapshots, self._survey)
        self._expiry = Expiry(context, clock)
        self._accountant = Accountant(context.etcd, clock, layouts)
        self._stocktaker = Stocktaker(context.etcd, blobs, snapshots.mirror)
        self._purge_survey = Survey(context, clock, layouts, blobs, held=None)
        self.purger = Purger(data, self._purge_survey, held, self._stocktaker, self._repair.copying.late)
        self._sweeper = Sweeper(context)
        self._losses = LossWatch(data, self._survey)
        self._precautions = Precautions(data)
        self._health_losses = LossWatch(data, self._health_survey)
        self.acceptor = Acceptor(data, Survey(context, clock, layouts, blobs, held=None))
        self.compute_nodes = ComputeNodes(context)
        self._dead_coordinators = DeadCoordinators(context)
        self._reporter = Reporter(context.etcd)
        self._failures = Failures(context.etcd, clock, context.config.name, lambda: self.elected)
        self._ticked = time.monotonic()
        self._resigned_until = 0.0
        self.elected = False

    async def run(self) -> None:
        watched = self._failures.watched
        rounds = (every(rest, watched(_DUTY_NAMES[duty.__name__], duty)) for rest, duty in self.duties())
        await asyncio.gather(every(1, self._tick), *rounds)

    def duties(self) -> list[tuple[float, Callable[[], Awaitable[object]]]]:
        """Each with the least seconds between its rounds."""
        return [
            (0.2, self._mend),
            (0.2, self._compact),
            (2, self._expire),
            (0.2, self._purge),
            (2, self._sweep),
            (60, self._forget_dropped),
            (5, self._migrate),
            (2, self._take_precautions),
            (20, self._identify),
            (5, self._forget_compute_nodes),
            (20, self._forget_coordinators),
        ]

    async def health(self) -> Health:
        if len(self._context.members.nodes) > len(self._health_survey.nodes) + MANY_NODES:
            # So many whole inventories may outlast the caller, and the next one would start again.
            await asyncio.shield(self._first_survey.start(None, self._health))
        return await self._health()

    async def _health(self) -> Health:
        async with self._health_lock:
            now = await self._clock.now()
            health = await check_health(
                self._context.etcd, self._health_survey, self._health_losses.check, now, self._lost_catalogs
            )
        return await self._completed(health)

    async def quick_health(self) -> Health:
        """For `status`, which has just called the roll. Thousands of nodes are not asked again."""
        members = self._context.members
        if len(members.nodes) > MANY_NODES and not await self._lost_catalogs([]):
            basis = basis_of(members.nodes, members.answering)
            if health := await self._reporter.current(await self._clock.now(), basis):
                await self._losses.note_accepted(health)
                return await self._completed(health)
        return await self.health()

    async def last_health(self) -> Health:
        """By the last survey of whoever is the steward. It asks no node."""
        if unfinished := await self._lost_catalogs([]):
            return Health(problems=unfinished)
        return await self._completed(await self._reporter.last(await self._clock.now()))

    async def _completed(self, health: Health) -> Health:
        health.problems += await self._reporter.stalled() if health.passing else []
        purges, duties, notes = await asyncio.gather(
            self.purger.problems(), self._failures.problems(), self.purger.notes()
        )
        health.problems += purges + duties
        health.notes += notes
        return health

    async def _lost_catalogs(self, names: list[str]) -> list[str]:
        if await is_being_restored(self._context.etcd):
            return [f"A restore is unfinished. {RUN_AGAIN}"]
        return names and list(map(foreign.warning, sorted(await lost_catalogs(self._data) or names)))

    async def _tick(self) -> None:
        context = self._context
        seconds, self._ticked = time.monotonic() - self._ticked, time.monotonic()
        if not (lease := context.lease.id) or time.monotonic() < self._resigned_until:
            return
        claim, read = STEWARD.put("", context.config.name, lease), STEWARD.read("")
        try:
            claims, known = (await context.etcd.txn((), [read, coordinators.read_all()])).reads
            # An earlier release's purges reach less far, and once it is shut out it does nothing.
            earlier = {each.name for each in coordinators.decode_all(known) if each.release < RELEASE}
            if not (holder := STEWARD.one(claims)) or holder.record in earlier:
                as_read = STEWARD.unchanged(holder) if holder else STEWARD.absent("")
                (claims,) = (await context.etcd.txn([as_read], [claim, read], [read])).reads
            self.elected = any(held.lease == lease for held in claims)
        except etcd.LeaseEnded:
            self.elected = False
        if self.elected:
            await self._clock.advance(min(seconds, _LONGEST_TICK), context.config.request_ttl)

    async def _is_on_duty(self) -> bool:
        """It rests during a restore: the catalog is half there, and the files are not yet its own."""
        return self.elected and not await is_being_restored(self._context.etcd)

    async def _mend(self) -> None:
        if not await self._is_on_duty():
            self._survey.forget()
            self._reporter.forget()
            return self._garbage.forget()
        for _ in range(int(_LONGEST_REST)):
            if self._context.members.is_rush and not self._repair.is_needed:
                await asyncio.sleep(1)
        start = time.monotonic()
        try:
            listing = await self._survey.take()
            rest = _rest_after(self._survey, start)
            if await self._survey.has_misjudged():
                listing = await self._survey.take()
            now = await self._clock.now()
            await record_absences(self._context, self._survey, now)
            await publish_health(self._reporter, self._survey, listing, now)
            if not self._survey.hears_enough:
                return await self._resign()
            busy = await self._act_on(listing)
        except Unavailable:
            await asyncio.sleep(1)
            raise
        while not busy and rest > 0 and not self._survey.has_lost_a_disk():
            await asyncio.sleep(min(rest, 1))
            rest -= 1

    async def _act_on(self, listing: Listing) -> bool:
        """True if repair got anything done."""
        busy = False

        async def repair() -> None:
            nonlocal busy
            busy = await self._repair.run(listing)

        async def collect() -> None:
            unseen = await keep_unseen(self._data, self._held, self._survey, listing)
            kept = await self._fallbacks.tend(listing)
            await self._garbage.collect(listing, {*unseen, *await self._missed.look()}, kept)

        async def count() -> None:
            await publish_blob_count(self._context.etcd, self._survey, listing, await self._clock.now())

        async def remove() -> None:
            await remove_dead(self._context, self._survey, listing, await self._clock.now())

        self._identities.choose(listing)
        losses, returns = partial(self._losses.tend, listing), partial(self._returns.watch, listing)
        await each_by_itself([losses, repair, collect, count, remove, returns])
        return busy

    async def _resign(self) -> None:
        """It may be this coordinator that is cut off, so let another one try."""
        store, self._resigned_until, self.elected = self._context.etcd, time.monotonic() + _RESIGN_FOR, False
        if lease := self._context.lease.id:
            await store.txn([etcd.leased_to(STEWARD.prefix, lease)], [STEWARD.delete("")])

    async def _compact(self) -> None:
        start, used = time.monotonic(), time.thread_time()
        if await self._is_on_duty() and not await self._compaction.run():
            least = min(max(2, (time.thread_time() - used) / _LOOKING_SHARE), _LONGEST_REST)
            await asyncio.sleep(_rest_since(start, least))

    async def _expire(self) -> None:
        start = time.monotonic()
        if self.elected:
            await self._expiry.compact_history()
        if await self._is_on_duty():
            stock = await self._stocktaker.take()
            count = partial(self._accountant.publish, stock, self._survey.free_disk)
            await each_by_itself([count, partial(self._expiry.expire, stock)])
            await asyncio.sleep(_rest_since(start, 0))

    async def _migrate(self) -> None:
        start = time.monotonic()
        if await self._is_on_duty():
            await migrate(self._data)
            await asyncio.sleep(_rest_since(start, 0))

    async def _take_precautions(self) -> None:
        start = time.monotonic()
        if await self._is_on_duty():
            await self._precautions.tend()
            await asyncio.sleep(_rest_since(start, 0))

    async def _identify(self) -> None:
        if self.elected:
            await self._identities.check()

    async def _forget_compute_nodes(self) -> None:
        await self.compute_nodes.forget_silent(self.elected)

    async def _forget_coordinators(self) -> None:
        await self._dead_coordinators.forget(self.elected)

    async def _purge(self) -> None:
        start = time.monotonic()
        if await self._is_on_duty() and not await self.purger.run():
            await asyncio.sleep(_rest_after(self._purge_survey, start))

    async def _sweep(self) -> None:
        if await self._is_on_duty():
            await self._sweeper.run()

    async def _forget_dropped(self) -> None:
        """Every coordinator does this, since any may have served a collection that another has dropped."""
        overtaking = self._data.intake.overtaking
        written = overtaking.collections  # before the scan, or a new collection would lose its write leader
        uids = {head.key for head in await HEADS.scan(self._context.etcd)}
        overtaking.forget(written - uids)
        self._layouts.forget_all_but(uids)
        self._data.collections.forget_all_but(uids)
        if await self._is_on_duty():
            await reruns.expire(self._context.etcd, await self._clock.now())
            await self._forget_links()

    async def _forget_links(self) -> None:
        """Those of the annotations that neither the catalog nor a backup has."""
        store = self._context.etcd
        if declared := {each.key for each in await DECLARED.scan(store)}:
            declared -= {head.key for head in await HEADS.scan(store)}
            holds = await self._held.read() if declared else []
            declared.difference_update(*(each.label.epochs for each in holds))
            await store.in_batches(map(DECLARED.delete, declared))


def _rest_after(survey: Survey, start: float) -> float:
    """Waiting for a silent node keeps no coordinator busy, so it earns no rest."""
    if survey.asked_at < start:
        return _rest_since(start, 1)
    least = min(max(1, len(survey.nodes) / _NODES_A_SECOND), _MOST_FOR_NODES)
    return _rest_since(start + survey.asked_for, least)


def _rest_since(start: float, least: float) -> float:
    return max(least, min(_REST * (time.monotonic() - start), _LONGEST_REST))
