"""When to seal, and who does it: whichever coordinator first needs it, while the others wait."""

import asyncio
import contextlib
import logging
import math
import time
from collections import defaultdict
from collections.abc import AsyncIterator, Callable, Iterator, Sequence
from itertools import takewhile
from typing import NamedTuple
from weakref import WeakValueDictionary

from msgspec.structs import replace

from medoid.catalog import etcd
from medoid.catalog.backups import is_being_restored
from medoid.catalog.clock import Clock
from medoid.catalog.data import BATCHES, COLLECTIONS, HEADS, IMPORTS, SEALERS, Batch, Collection, Head
from medoid.catalog.fallbacks import FALLBACKS
from medoid.catalog.losses import BLOCKED, CONTENTS
from medoid.catalog.purges import PURGES, Purge
from medoid.catalog.tables import Stored
from medoid.catalog.usage import LEDGER
from medoid.coordinator.context import Context
from medoid.coordinator.data.layouts import Layouts
from medoid.coordinator.data.replicas.files import Replicas
from medoid.coordinator.data.writes.backlog import Backlog, next_epoch, stored_twice
from medoid.coordinator.data.writes.epochs import Epochs, Overtaken, Progress
from medoid.coordinator.data.writes.withdrawals import Withdrawals
from medoid.errors import Error, Unavailable
from medoid.net.loops import for_callers
from medoid.protocol.copies import COPIES
from medoid.storage.disk import is_for_room

log = logging.getLogger(__name__)

_POLL = 0.01
_LONGEST_POLL = 0.1
_ATTEMPTS = 3
_LOOK_AHEAD = 0.5  # seconds
_NEARLY_TWICE = 1.8  # times an epoch's batches. With fewer, the next one is not worth a look
_REST_AFTER_FAILURE = 3.0  # in which a coordinator that reaches the nodes can take over
_OF_FREE_DISK = 1 / 8  # for an epoch: writes since the steward's count may have taken four fifths
_IN_RESERVE = 1 << 20  # which the count leaves out, so small writes are still sealed together
_SMALLER = 4  # times, after an epoch has found no room
_SMALLER_FOR = 60.0  # seconds, or under steady writes small epochs might never catch up


class _Epoch(NamedTuple):
    batches: Sequence[Stored[Batch]]
    progress: Progress
    task: asyncio.Task[bool]
    """Whether this coordinator has published it."""


class Sealer:
    def __init__(
        self, context: Context, clock: Clock, backlog: Backlog, replicas: Replicas, layouts: Layouts
    ) -> None:
        self._context = context
        self._etcd = context.etcd
        self._clock = clock
        self._backlog = backlog
        self._layouts = layouts
        self._replicas = replicas
        self._epochs = Epochs(context, clock, replicas, layouts)
        self.withdrawals = Withdrawals(context, clock, replicas, layouts)
        self._steps: dict[str, asyncio.Task[None]] = {}
        self._locks = WeakValueDictionary[str, asyncio.Lock]()
        self._resting: dict[str, float] = {}
        self._room: dict[str, tuple[float, float]] = {}
        """For a collection whose seal has found no room, the bytes of its epochs, and until when."""

    async def seal(
        self, collection: Collection, tell: Callable[[int], None] = lambda _: None
    ) -> Stored[Head]:
        """A head that holds every write and purge acknowledged before. It tells how many writes are left."""
        # Batches first: one that is gone by then is in the head that is read afterwards.
        waiting = [batch.created for batch in await self._etcd.scan(f"{BATCHES.prefix}{collection.uid}/")]
        head, failures = await self._head(collection), 0
        while True:
            left = sum(each > head.record.sealed_through for each in waiting)
            if not (left or await self.withdrawals.due(collection, head.record)):
                return head
            tell(left)
            try:
                step = self._start(collection)  # which for a stage may take many epochs
                if (await asyncio.wait([step], timeout=_LOOK_AHEAD if collection.stage_of else None))[0]:
                    step.result()
            except Unavailable as error:
                if blocked := await BLOCKED.get(self._etcd, collection.uid + "/"):
                    raise Unavailable(f"{blocked.record.why} The seal failed: {error}") from None
                if (failures := failures + 1) == _ATTEMPTS:
                    raise
            head = await self._head(collection)

    async def seal_before(self, collection: Collection, revision: int) -> Stored[Head]:
        """A head that holds the writes which were committed before that revision. It seals no later one."""
        batches = await self._etcd.scan(f"{BATCHES.prefix}{collection.uid}/")
        last = max((batch.created for batch in batches if batch.created < revision), default=0)
        while (head := await self._head(collection)).record.sealed_through < last:
            await asyncio.create_task(self._seal_epoch(collection, last))  # no write of a fenced request
        return head

    async def _head(self, collection: Collection) -> Stored[Head]:
        """Under release 0.3.0, a damaged member could leave one that takes future batches for sealed."""
        while (head := await self._layouts.head(collection)).record.sealed_through > head.revision:
            log.error("%s may have lost writes to a damaged etcd member", collection.name)
            mended = HEADS.put(head.key, replace(head.record, sealed_through=0))
            await self._etcd.txn([HEADS.unchanged(head)], [mended])
        return head

    async def seal_what_is_due(self) -> None:
        await self._backlog.refresh(len(self._context.members.nodes))
        self._resting = {uid: until for uid, until in self._resting.items() if until > time.monotonic()}
        if self._backlog.batches and not await is_being_restored(self._etcd):
            now = await self._clock.now()
            for each in (stored.record for stored in await COLLECTIONS.scan(self._etcd)):
                is_due = self._backlog.is_due(each, now) or await self._backlog.fills_half_an_epoch(each)
                if is_due and each.uid not in self._resting:
                    self._start(each)

    def _start(self, collection: Collection) -> asyncio.Task[None]:
        """The step in progress, which outlives a caller that gives up."""

        def finished(task: asyncio.Task[None]) -> None:
            if self._steps.get(collection.uid) is task:
                del self._steps[collection.uid]
            if not task.cancelled() and (error := task.exception()):
                self._resting[collection.uid] = time.monotonic() + _REST_AFTER_FAILURE
                trace = None if isinstance(error, Error) else error
                log.warning("%s is not sealed: %s", collection.name, error, exc_info=trace)

        step = self._steps.get(collection.uid)
        if step is None or step.done():
            step = self._steps[collection.uid] = asyncio.create_task(self._step(collection))
            step.add_done_callback(finished)
        return step

    async def _step(self, collection: Collection) -> None:
        """Seal, or wait while another coordinator does."""
        async with self._locked(collection) as is_held:
            if is_held:
                await (self._seal_overlapping if collection.stage_of else self._seal_epoch)(collection)

    @contextlib.asynccontextmanager
    async def holding_off(self, collection: Collection) -> AsyncIterator[None]:
        """No seal starts meanwhile, so that long work on the present epoch is not in vain."""
        while True:
            async with self._locked(collection) as is_held:
                if is_held or not self._context.lease.id:
                    yield
                    return

    @contextlib.asynccontextmanager
    async def _locked(self, collection: Collection) -> AsyncIterator[bool]:
        """False after a wait for another holder. The lock only saves work, so its writes pass no fence."""
        async with self._locks.setdefault(collection.uid, asyncio.Lock()):
            taking = asyncio.create_task(self._lock(collection.uid))
            try:
                yield await asyncio.shield(taking) is not None
            finally:
                await asyncio.shield(self._unlock(taking))

    async def _lock(self, uid: str) -> etcd.Entry | None:
        lease = self._context.lease.id
        take = SEALERS.put(uid, self._context.config.name, lease)
        try:
            if not lease:
                raise etcd.LeaseEnded
            outcome = await self._etcd.txn(
                [SEALERS.absent(uid)], [take, SEALERS.read(uid)], [SEALERS.read(uid)]
            )
        except etcd.LeaseEnded:
            await asyncio.sleep(_LONGEST_POLL)
            return None
        (lock,) = outcome.reads[0]
        if lock.lease == lease:
            return lock
        poll = _POLL
        while (now := await self._etcd.get(lock.key)) and now.revision == lock.revision:
            await asyncio.sleep(poll := min(1.2 * poll, _LONGEST_POLL))
        return None

    async def _unlock(self, taking: asyncio.Task[etcd.Entry | None]) -> None:
        if lock := await taking:
            await self._release(lock)

    async def release_strays(self) -> None:
        """A late request may take a lock in this coordinator's name, for which others would wait for ever."""
        for lock in await self._etcd.scan(SEALERS.prefix):
            own = self._locks.setdefault(lock.key.removeprefix(SEALERS.prefix), asyncio.Lock())
            if lock.lease == self._context.lease.id and not own.locked():
                async with own:
                    await self._release(lock)

    async def _release(self, lock: etcd.Entry) -> None:
        await self._etcd.txn([etcd.at_revision(lock.key, lock.revision)], [etcd.delete(lock.key)])

    async def _seal_overlapping(self, stage: Collection) -> None:
        """An epoch waits for its slowest machine, so the others go on to the next while that is full."""
        epoch, ahead = await self._begin(stage), None
        try:
            while epoch:
                while not (ahead or (await asyncio.wait([epoch.task], timeout=_LOOK_AHEAD))[0]):
                    if len(self._backlog.batches.get(stage.uid, ())) > _NEARLY_TWICE * len(epoch.batches):
                        with contextlib.suppress(Unavailable):
                            ahead = await self._begin(stage, after=epoch)
                if not await epoch.task:
                    return
                epoch, ahead = ahead, None
        finally:
            for each in filter(None, (epoch, ahead)):
                each.task.cancel()

    async def _seal_epoch(self, collection: Collection, through: float = math.inf) -> None:
        if epoch := await self._begin(collection, through):
            await epoch.task

    async def _begin(
        self, collection: Collection, through: float = math.inf, after: _Epoch | None = None
    ) -> _Epoch | None:
        uid = collection.uid
        head = await self._head(collection)
        if after and not (head.record.layout and head.record.epoch + 1 == after.progress.epoch):
            return None
        batches = sorted(await BATCHES.scan(self._etcd, uid + "/"), key=lambda batch: batch.created)
        if sealed := [batch for batch in batches if batch.created <= head.record.sealed_through]:
            await self._retire(uid, sealed)
        taken = after.batches[-1].created if after else head.record.sealed_through
        batches = [batch for batch in batches if taken < batch.created <= through]
        if due := await self.withdrawals.due(collection, head.record):
            if not (before := [batch for batch in batches if batch.created < due[0].purge.created]):
                await self.withdrawals.make(collection, due, head, batches)
                return None
            batches = before
        nodes, weights = self._context.members.nodes.values(), head.record.weights
        memory = min((node.memory for node in nodes if node.memory), default=0)
        sizes = weights.live if weights else 0, self._backlog.expected_bytes(collection)
        room = await self._room_for(uid) if len(batches) > 1 else math.inf
        if not (waiting := next_epoch(collection, batches, memory, len(nodes), *sizes, room)):
            if not after:
                self._room.pop(uid, None)
            return None
        if after:
            size = sum(batch.record.file.size for batch in (*after.batches, *waiting))
            if len(waiting) == len(batches) or size > min(room, stored_twice(max(sizes), len(nodes))):
                return None
        asked = [COLLECTIONS.read(collection.name), IMPORTS.read_under(uid + "/")]
        # A purge of a stage's collection waits for the stage's lock.
        purged = collection.stage_of.uid if after and collection.stage_of else uid
        (*_, reads), unfinished = await asyncio.gather(
            self._etcd.txn((), asked), PURGES.scan(self._etcd, purged + "/")
        )
        latest = COLLECTIONS.one(reads[0])
        if not latest or latest.record.uid != uid or (after and unfinished):
            return None
        imports = {IMPORTS.decode(entry).record.number for entry in reads[1]}
        imports |= {collection.turn} if collection.stage_of else set()
        purges = {purge.created: purge for purge in unfinished}
        # A purge's delete starts an epoch, so that epochs tell the rows before it from those after.
        waiting = [waiting[0], *takewhile(lambda batch: batch.created not in purges, waiting[1:])]
        if is_purge := waiting[0].created in purges:
            # It erases that epoch's tombstones, and one with a turn must stay to keep imports out.
            waiting = list(takewhile(lambda batch: not batch.record.origin, waiting))
        if not await self._bound(purges.get(waiting[0].created), head):
            return None
        start = replace(head.record, epoch=head.record.epoch + bool(after))
        own, earlier = Progress(start.epoch + 1), after.progress if after else None

        async def seal() -> bool:
            is_sealed, size = False, sum(batch.record.file.size for batch in waiting)
            try:
                with self._learning_room(uid, size), contextlib.suppress(Overtaken):
                    is_sealed = await self._epochs.seal(
                        latest.record, start, waiting, imports, is_purge, own, earlier
                    )
            finally:
                own.end(is_sealed)
            if is_sealed and len(waiting) == len(batches):
                self._room.pop(uid, None)
            await (self._retire(uid, waiting) if is_sealed else self._clock.refresh())
            return is_sealed

        return _Epoch(waiting, own, for_callers(seal()))

    async def _room_for(self, uid: str) -> float:
        """The most bytes of an epoch, which are on the disks twice until it is published."""
        ledger = await LEDGER.get(self._etcd, "")
        free = math.inf if ledger is None or ledger.record.free_disk is None else ledger.record.free_disk
        found, until = self._room.get(uid, (math.inf, 0.0))
        room = min(_OF_FREE_DISK * free / COPIES, found if time.monotonic() < until else math.inf)
        return max(room, _IN_RESERVE)

    @contextlib.contextmanager
    def _learning_room(self, uid: str, size: int) -> Iterator[None]:
        """The sum of all disks says little of the fullest, so a seal that finds no room takes less."""
        try:
            yield
        except Unavailable as error:
            if is_for_room(error):
                self._room[uid] = size / _SMALLER, time.monotonic() + _SMALLER_FOR
            raise

    async def _bound(self, purge: Stored[Purge] | None, head: Stored[Head]) -> bool:
        """Tell the purge whose delete comes next how far it reaches. False if the head has changed."""
        if purge is None or purge.record.bounded:
            return True
        bounded = PURGES.put(purge.key, replace(purge.record, through=head.record.epoch, bounded=True))
        return (await self._etcd.txn([PURGES.unchanged(purge), HEADS.unchanged(head)], [bounded])).succeeded

    async def _retire(self, uid: str, sealed: Sequence[Stored[Batch]]) -> None:
        """Drop sealed batches. Their receipts keep them from being committed again."""
        ops = [table.delete(batch.key) for batch in sealed for table in (CONTENTS, BATCHES)]
        await asyncio.gather(
            *(
                self._etcd.txn((), ops[start : start + etcd.MAX_OPS])
                for start in range(0, len(ops), etcd.MAX_OPS)
            )
        )
        if sealed and await FALLBACKS.get(self._etcd, uid + "/"):  # it may need those that have every copy
            sealed = [batch for batch in sealed if len(batch.record.file.holders) < COPIES]
        by_node = defaultdict(list)
        for batch in sealed:
            for holder in batch.record.file.holders:
                by_node[holder].append(batch.record.file.name)
        self._replicas.remove_soon(by_node)
