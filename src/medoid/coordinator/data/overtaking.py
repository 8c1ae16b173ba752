"""A write never lands on top of one to any of its IDs that its sender had not seen.

A sender that has given up may have sent the write again, and gone on from there, while the first copy still
waits somewhere. Nothing in that copy says so. It is therefore refused, and only a sender that is still there
asks anew.

A transaction cannot compare each ID. It compares which coordinators have written to the collection since.
If any have, they are asked which IDs those were, and it is sent again.
"""

import asyncio
import contextlib
import enum
import itertools
from collections.abc import Sequence
from typing import NamedTuple

import msgspec
from xxhash import xxh3_64_hexdigest

from medoid.api import headers
from medoid.catalog import etcd, records
from medoid.catalog.clock import Clock, sortable
from medoid.catalog.data import IMPORT_ENDS
from medoid.catalog.etcd import Compare, Entry, Op, Outcome
from medoid.catalog.tables import InBackup, Stored, Table
from medoid.coordinator.context import Context
from medoid.coordinator.data.recent_writes import WRITTEN_SINCE, Asked, Question, RecentWrites, Written
from medoid.errors import Error, Stale
from medoid.net.loops import all_of

UNSAID = 1 << 62
"""In place of a revision, for a write that does not say what its sender had seen."""
SLOWEST_UPLOAD = 64 << 10  # bytes a second, after the first minute
_SPARE_SECONDS = 30 * 86_400  # for which the records outlast a clock that stands still
_ASK_WITHIN = 2.0  # seconds
_LONGEST_GRACE = 30  # seconds, beyond the upload: half of a client's patience


class _Refusals(msgspec.Struct, frozen=True):
    """Of one write, by the cluster's clock."""

    last: int
    prompt_until: int = 0
    """From the second on: a copy that comes by then is taken to have a sender who still waits."""


# All have the request window's lease.
_WRITERS = Table("last-writers/", str, InBackup.DROPPED, by_uid=True)  # uid/process/URL: when it last wrote
_SAME_IDS = Table("last-writes/", bool, InBackup.DROPPED, by_uid=True)  # uid/digest of a write's IDs
_REFUSALS = Table("overtaken-writes/", _Refusals, InBackup.DROPPED, by_uid=True)  # uid/digest of the write


class Mark(NamedTuple):
    """What tells whether a write is late, and what it leaves for the next ones."""

    hashes: bytes
    """As from `id_set_of`. Empty if a node of release 0.5.0 has checked the rows."""
    seen: int
    """The last revision that its sender had seen."""
    read_receipt: Op
    body: str
    prompt_until: int = 0
    """If set, only writes from after that time by the cluster's clock overtake it, whatever their IDs."""

    @property
    def digest(self) -> str:
        return xxh3_64_hexdigest(self.hashes) if self.hashes else self.body


class Obstacle(enum.Enum):
    RECEIPT = enum.auto()
    SAME_IDS = enum.auto()
    """A later write has replaced all of it."""
    SOME_IDS = enum.auto()


class Standing(NamedTuple):
    """Of a write that is overtaken."""

    was_asked_anew: bool
    """Its sender has seen it refused, and so began it before whatever has overtaken it now."""
    prompt_until: int = 0
    """Set if that has happened twice, and only just. So a write to busy IDs need not win a race."""


class Overtaking:
    def __init__(self, context: Context, clock: Clock) -> None:
        self._context = context
        self._etcd = context.etcd
        self._clock = clock
        self.recent = RecentWrites(context.etcd)

    async def commit(
        self,
        uid: str,
        marks: Sequence[Mark],
        when: Sequence[Compare],
        then: Sequence[Op],
        otherwise: Sequence[Op] = (),
    ) -> tuple[Outcome, list[Obstacle | None]]:
        """The transaction of these writes and, for each, what stood in its way."""
        if not marks:
            return await self._etcd.txn(when, then, otherwise), []
        await self.recent.settle_doubts()
        keys, under = [f"{uid}/{mark.digest}" for mark in marks], uid + "/"
        written = [Written(uid, mark.hashes) for mark in marks]
        when = [*when, *map(_SAME_IDS.not_written_after, keys, (mark.seen for mark in marks))]
        receipts = [mark.read_receipt for mark in marks]
        reads = [_WRITERS.read_under(under), *receipts, *map(_SAME_IDS.read, keys), *otherwise]
        own, count = f"{under}{self.recent.process}/{self._context.config.url}", len(marks)
        seen, slack = min(mark.seen for mark in marks), 1
        when = [*when, IMPORT_ENDS.not_written_after(under, seen)]  # nobody remembers an import's IDs
        reads.append(IMPORT_ENDS.read(under))
        prompt_until = min(mark.prompt_until for mark in marks)  # all are prompt, or none is
        until = sortable(prompt_until) if prompt_until else ""
        while True:
            now, lease, before = await self._clock.now(), await self._lease(), self._etcd.revision
            left = [
                _WRITERS.put(own, sortable(now), lease),
                *(_SAME_IDS.put(key, True, lease) for key in keys),
            ]
            no_news = _none_later(under, until) if until else _WRITERS.none_under(under, written_after=seen)
            with self.recent.committing(written):
                outcome = await self._etcd.txn([*when, no_news], [*then, *left], reads)
            # One that reports failure may have lost to its own first copy.
            for write, receipt in itertools.zip_longest(written, outcome.reads[1 : 1 + count]):
                if outcome.succeeded or _is_after(receipt, before):
                    self.recent.add(write, outcome.revision)
            if outcome.succeeded:
                return outcome, [None] * count
            import_end = outcome.reads.pop()
            writers = list(map(_WRITERS.decode, outcome.reads[0]))
            obstacles = await self._obstacles(marks, writers, import_end, outcome.reads[1:])
            is_news = any(each.record > until if until else each.revision > seen for each in writers)
            if is_news and prompt_until:
                obstacles = [each or Obstacle.SOME_IDS for each in obstacles]
            if any(obstacles) or not (is_news or (until and not writers)):
                return outcome._replace(reads=outcome.reads[1 + 2 * count :]), obstacles
            # Writes that came together with these may go first. If this process is held up, it asks again.
            latest = max([now, *(int(each.record) for each in writers)])
            until, slack = sortable(latest + slack) if writers else "", 2 * slack

    async def _obstacles(
        self,
        marks: Sequence[Mark],
        writers: list[Stored[str]],
        import_end: list[Entry],
        reads: list[list[Entry]],
    ) -> list[Obstacle | None]:
        found = [
            Obstacle.RECEIPT if receipt else Obstacle.SAME_IDS if _is_after(same, mark.seen) else None
            for mark, receipt, same in zip(marks, reads, reads[len(marks) :], strict=False)
        ]
        for at, mark in enumerate(marks):
            if not found[at] and _is_after(import_end, mark.seen):
                found[at] = Obstacle.SOME_IDS

        async def overtaken_by(writer: Stored[str]) -> list[int]:
            places = [at for at, mark in enumerate(marks) if not found[at] and mark.seen < writer.revision]
            answers = await self._ask(writer.key, [marks[at] for at in places]) if places else []
            return list(itertools.compress(places, answers))

        if late := sorted(set().union(*await all_of(map(overtaken_by, writers)))):
            # It may be their own copies that have landed meanwhile.
            receipts = (await self._etcd.txn((), [marks[at].read_receipt for at in late])).reads
            for at, receipt in zip(late, receipts, strict=True):
                found[at] = Obstacle.RECEIPT if receipt else Obstacle.SOME_IDS
        return found

    async def _ask(self, writer: str, marks: list[Mark]) -> list[bool]:
        """One that cannot say may have written any ID. The next copy is then newer than its last write."""
        (uid, process, url), peers = writer.split("/", 2), self._context.peers
        question = Question(process, uid, [Asked(mark.hashes, mark.seen) for mark in marks])
        if process == self.recent.process:
            return await self.recent.answer(question)
        with contextlib.suppress(Error):
            if peers.is_up(url):
                return await peers.call(url, WRITTEN_SINCE, question, timeout=_ASK_WITHIN)
        return [True] * len(marks)

    async def note_refusal(self, uid: str, write: str, seen: int, size: int = 0) -> Standing:
        """`write`, of `size` bytes, is the same however often it is asked for.

        Copies of one request count once.
        """
        key = f"{uid}/{xxh3_64_hexdigest(write.encode())}"
        known, _ = await asyncio.gather(_REFUSALS.get(self._etcd, key), self._clock.refresh())
        now = await self._clock.now()
        if known and known.revision > seen:
            return Standing(known.created <= seen)
        if known and now < known.record.prompt_until:
            return Standing(True, known.record.prompt_until)
        if known:  # the next copy will take about as long as this one did
            longest = _LONGEST_GRACE + size // SLOWEST_UPLOAD
            record = _Refusals(now, now + min(2 * (now - known.record.last) + 3, longest))
        else:
            record = _Refusals(now)
        same = _REFUSALS.unchanged(known) if known else _REFUSALS.absent(key)
        await self._etcd.txn([same], [_REFUSALS.put(key, record, await self._lease())])
        return Standing(bool(known))

    async def _lease(self) -> int:
        return await self._clock.window_lease(self._context.config.request_ttl, _SPARE_SECONDS)


def _is_after(read: list[Entry], revision: int) -> bool:
    return any(entry.revision > revision for entry in read)


def _none_later(under: str, time: str) -> Compare:
    return etcd.not_above(_WRITERS.prefix + under, records.encode(time), prefix=True)


def overtaken() -> Stale:
    return Stale(
        "some of its IDs may have been written since this request was sent, so it may be late, and was not "
        f"carried out: if it is still wanted, send it with a new {headers.REQUEST}"
    )
