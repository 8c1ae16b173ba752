"""A write never lands on top of one that may have begun after its sender gave up.

Nothing in a late copy says that it was given up. It only names a revision that its sender had seen. So all of
a collection's commits pass one write leader, which lets a write through in two cases:

- None of its IDs has been written since that revision, or is being written.
- It has waited for its turn, and its sender has seen that come. All that share the turn had begun by then.

Others wait for a write that has its turn, so it lands however busy its IDs are. A turn that is not used runs
out. That is the only timer, and it only decides who waits for whom.
"""

import asyncio
from collections.abc import Sequence
from typing import NamedTuple

import msgspec

from medoid.catalog import etcd
from medoid.catalog.etcd import Compare, Etcd, Op, Outcome
from medoid.catalog.tables import InBackup, Stored, Table
from medoid.coordinator.data.writes.recent_writes import RecentWrites
from medoid.coordinator.data.writes.write_line import Place, WriteLine
from medoid.net.loops import for_callers

UNSAID = 1 << 62
"""In place of a revision, for a write that does not say what its sender had seen."""
SLOWEST_UPLOAD = 64 << 10  # bytes a second, after the first minute
_SHORTEST_TURN = 2.0  # seconds
_CHECKED = 250_000  # rows a second, on a busy box
_MOST_GROWTH = 4  # from one turn of a write to its next
_TURNS_REMEMBERED = 4096
_SENDER = "sender"  # holds a place until it has used its turn


class Term(msgspec.Struct, frozen=True):
    token: str
    url: str


WRITE_LEADERS = Table("arbiters/", Term, InBackup.DROPPED, by_uid=True)  # uid/
LAST_WRITES = Table("last-writes/", bool, InBackup.DROPPED, by_uid=True)  # uid/; each commit puts it


class Mark(msgspec.Struct, frozen=True, array_like=True):
    """What a write leader knows of a write."""

    name: str
    """The same however often the write is asked for, and only for the same IDs."""
    hashes: bytes
    """As from `id_set_of`."""
    seen: int
    """The last revision that its sender had seen."""
    receipt: str
    """Its key in the catalog."""
    size: int = 0
    upload: float = 0.0
    """The seconds that its `size` bytes took to arrive."""
    stage: str = ""
    """Its import's key, if it is a part. Those of one import count by their numbers, not as they land."""


class Commit(msgspec.Struct, frozen=True, tag=True):
    marks: list[Mark]
    when: list[Compare]
    then: list[Op]


class Wait(msgspec.Struct, frozen=True, tag=True):
    """For the turn of a write that was hindered."""

    mark: Mark


class Verdict(msgspec.Struct, frozen=True):
    revision: int
    hindered: list[bool]
    """For each write, whether another stands in its way."""
    is_committed: bool = False


class _Turn(NamedTuple):
    revision: int
    began: float
    seconds: float


def _time_for(mark: Mark) -> float:
    """The seconds that its next copy is likely to need."""
    return mark.upload + len(mark.hashes) / 8 / _CHECKED


class WriteLeader:
    """Of one collection, for one term. Each of its transactions requires that the term lasts.

    A caller must not cancel `decide`.
    """

    def __init__(self, store: Etcd, recent: RecentWrites, term: Stored[Term], last_write: int) -> None:
        self.term = term
        self.has_ended = False
        self._etcd = store
        self._recent = recent
        self._last_write = self._unknown_through = last_write
        self._line = WriteLine(lambda places: for_callers(self._call(places)))
        self._lined_up: dict[str, Place] = {}
        self._unused_turns: dict[str, _Turn] = {}

    async def decide(self, order: Commit | Wait) -> Verdict | None:
        """None if the term has ended."""
        if self.has_ended:
            return None
        verdict = await (self._commit(order) if isinstance(order, Commit) else self._wait(order.mark))
        return verdict if verdict.is_committed or not self.has_ended else None

    async def _commit(self, order: Commit) -> Verdict:
        places = [self._lined_up.get(mark.name) or Place(mark.hashes, mark.stage) for mark in order.marks]
        own, hindered = object(), list[bool]()
        try:
            for mark, place in zip(order.marks, places, strict=True):
                hindered.append(self._must_wait(mark, place))
                if not hindered[-1]:
                    self._line.hold(place, own)
            hindered = await self._or_overtaken(hindered, order.marks, places)
            is_committed = not any(hindered) and await self._write(order)
            return Verdict(self._etcd.revision, hindered, is_committed)
        finally:
            for place in places:
                self._line.release(place, own)

    def _must_wait(self, mark: Mark, place: Place) -> bool:
        if not place.turn:
            return mark.name in self._lined_up or any(self._line.rivals(place))
        return mark.seen < place.turn and any(not rival.ahead for rival in self._line.rivals(place))

    async def _or_overtaken(
        self, hindered: list[bool], marks: Sequence[Mark], places: Sequence[Place]
    ) -> list[bool]:
        asked = dict[int, tuple[bytes, int]]()
        for at, (mark, place) in enumerate(zip(marks, places, strict=True)):
            if hindered[at] or mark.seen >= min(self._last_write, place.turn or UNSAID):
                continue
            if mark.hashes and mark.seen >= self._unknown_through:
                asked[at] = mark.hashes, mark.seen
            else:
                hindered[at] = True
        answers = await self._recent.written_since(self.term.key, list(asked.values()))
        for at, is_overtaken in zip(asked, answers, strict=True):
            hindered[at] = is_overtaken
        return hindered

    async def _write(self, order: Commit) -> bool:
        before, receipts = self._etcd.revision, [etcd.read(mark.receipt) for mark in order.marks]
        outcome = await self._txn(order.when, [*order.then, LAST_WRITES.put(self.term.key, True)], receipts)
        for at, mark in enumerate(order.marks):
            # One that reports failure may have lost to its own first copy.
            landed = outcome.revision if outcome.succeeded else sum(one.revision for one in outcome.reads[at])
            if landed > before:
                self._last_write = max(self._last_write, landed)
                if mark.hashes:
                    self._recent.add(self.term.key, mark.hashes, landed)
                else:
                    self._unknown_through = self._last_write
            if landed:
                self._forget(mark.name)
        return outcome.succeeded

    async def _wait(self, mark: Mark) -> Verdict:
        # All others wait behind a write of every ID, so it stays out of the line while that would be long.
        while not (mark.hashes or self.has_ended or mark.name in self._lined_up) and (
            slow := next((each for each in self._line.places if each.is_slow), None)
        ):
            await slow.has_left.wait()
        if self.has_ended:
            return Verdict(self._etcd.revision, [True])
        if is_first := mark.name not in self._lined_up:
            place = self._lined_up[mark.name] = Place(mark.hashes, mark.stage)
            takes_long = _time_for(mark) > _SHORTEST_TURN / 2 or mark.name in self._unused_turns
            place.is_slow = mark.seen != UNSAID and takes_long
            self._line.join(place, _SENDER)
        place = self._lined_up[mark.name]
        await place.is_called.wait()
        if self.has_ended:
            return Verdict(self._etcd.revision, [True])
        if is_first:
            self._begin_turn(mark, place)
        if await self._etcd.get(mark.receipt):  # it was its own copy that stood in its way
            self._forget(mark.name)
            return Verdict(self._etcd.revision, [False], is_committed=True)
        hindered = await self._or_overtaken([self._must_wait(mark, place)], [mark], [place])
        return Verdict(self._etcd.revision, hindered)

    async def _call(self, places: set[Place]) -> None:
        revision = (await self._txn((), ())).revision  # a transaction that compares takes a new one
        for place in places:
            place.turn = revision
            place.is_called.set()

    def _begin_turn(self, mark: Mark, place: Place) -> None:
        """It lasts twice what the next copy is likely to need. A copy that was given up wastes all of it."""
        loop = asyncio.get_running_loop()
        now, seconds = loop.time(), _SHORTEST_TURN + 2 * _time_for(mark)
        missed = self._unused_turns.get(mark.name)
        if missed and mark.seen >= missed.revision:
            most = _MOST_GROWTH * missed.seconds + 2 * mark.size / SLOWEST_UPLOAD
            seconds = max(seconds, min(_SHORTEST_TURN + 2 * (now - missed.began), most))
        if not missed or mark.seen >= missed.revision:  # or else it is one more copy of the same request
            self._unused_turns[mark.name] = _Turn(place.turn, now, seconds)
        if len(self._unused_turns) > _TURNS_REMEMBERED:
            del self._unused_turns[next(iter(self._unused_turns))]
        loop.call_later(seconds, self._end_turn, mark.name, place.turn)

    def _end_turn(self, name: str, turn: int) -> None:
        if (place := self._lined_up.get(name)) and place.turn == turn:
            self._line.release(self._lined_up.pop(name), _SENDER)

    def _forget(self, name: str) -> None:
        self._unused_turns.pop(name, None)
        if (place := self._lined_up.get(name)) and place.turn:
            self._end_turn(name, place.turn)

    async def _txn(
        self, when: Sequence[Compare], then: Sequence[Op], otherwise: Sequence[Op] = ()
    ) -> Outcome:
        try:
            outcome = await self._etcd.txn(
                [*when, WRITE_LEADERS.unchanged(self.term)],
                then,
                [*otherwise, WRITE_LEADERS.read(self.term.key)],
            )
        except BaseException:  # it may still land at any time, unless another term begins
            self._end()
            raise
        if not outcome.succeeded and WRITE_LEADERS.one(outcome.reads[-1]) != self.term:
            self._end()
        return outcome

    def _end(self) -> None:
        self.has_ended = True
        for place in self._line.places:
            place.is_called.set()
            place.has_left.set()
