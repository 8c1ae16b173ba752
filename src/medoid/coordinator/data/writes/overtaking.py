"""Taking each write to its collection's write leader, which keeps a late one from undoing later ones.

The first coordinator to commit becomes the leader, and any that cannot reach it has it replaced. That is
safe at any moment: it stops the commits of the earlier term, and all that those wrote counts as any ID. But a
slow write lands only in a term that lasts, so two that are cut off from each other must not take turns.
Hence a term lives by its leader's lease, and a coordinator that reaches no other waits for that to end.
"""

import asyncio
import contextlib
import secrets
import time
from collections.abc import Iterator, Sequence
from weakref import WeakValueDictionary

import msgspec

from medoid.api import headers
from medoid.catalog import coordinators, etcd
from medoid.catalog.data import HEADS
from medoid.catalog.etcd import Compare, Entry, Fenced, Op, conditions_of_this_task, traces_of_this_task
from medoid.catalog.tables import Stored
from medoid.coordinator.context import Context
from medoid.coordinator.data.writes.recent_writes import RecentWrites
from medoid.coordinator.data.writes.write_leader import (
    LAST_WRITES,
    UNSAID,
    WRITE_LEADERS,
    Commit,
    Mark,
    Term,
    Verdict,
    Wait,
    WriteLeader,
)
from medoid.errors import Error, Stale, Unavailable
from medoid.net.loops import for_callers
from medoid.net.peers import Unreachable
from medoid.net.server import PING
from medoid.net.wire import Rpc

_COMMIT_WITHIN = 5.0  # seconds, since a write leader that is cut off from etcd still answers pings
_UNCALLED_FOR = 10.0  # seconds without a user, after which a write leader asks whether others reach it
_ATTEMPTS = 10
_NO_KEY = "never-written"
_NO_CHANGE = etcd.delete(_NO_KEY)  # a write, so its task's fence and permit apply


class Case(msgspec.Struct, frozen=True):
    uid: str
    term: Term
    order: Commit | Wait


DECIDE: Rpc[Case, Verdict | None] = Rpc("arbitrate", Case, Verdict | None)  # type: ignore[arg-type]
SUCCEED = Rpc("succeed-arbiter", tuple[str, int], type(None))  # a uid, and the revision of its term
CALL_BACK = Rpc("call-back", str, bool)  # whether the coordinator at that URL answers


class Hindered(Exception):
    """Only other writes of its IDs stand in this one's way. It must `await_turn`."""

    def __init__(self, mark: Mark) -> None:
        self.mark = mark


class Overtaking:
    def __init__(self, context: Context) -> None:
        self._context = context
        self._etcd = context.etcd
        self._recent = RecentWrites()
        self._terms: dict[str, Stored[Term]] = {}
        self._own: dict[str, WriteLeader] = {}
        self._seemed_gone: dict[str, int] = {}
        self._requests, self._last_served = 0, time.monotonic()
        self._changing = WeakValueDictionary[str, asyncio.Task[None]]()

    @property
    def collections(self) -> set[str]:
        """The uids of those whose write leaders it knows."""
        return set(self._terms)

    def forget(self, dropped: set[str]) -> None:
        for uid in dropped:
            if not (changing := self._changing.get(uid)) or changing.done():
                self._terms.pop(uid, None)
                self._own.pop(uid, None)

    async def commit_alone(
        self,
        uid: str,
        mark: Mark | None,
        when: Sequence[Compare],
        then: Sequence[Op],
        otherwise: Sequence[Op],
    ) -> list[list[Entry]] | None:
        """This task's transaction: None if it succeeds, or else what it reads. Only rows have a mark."""
        if mark is None:
            outcome = await self._etcd.txn(when, then, otherwise)
            return None if outcome.succeeded else outcome.reads
        verdict = await self.commit(
            uid, [mark], [*when, *conditions_of_this_task()], [*then, *traces_of_this_task()]
        )
        if verdict.is_committed:
            return None
        outcome = await self._etcd.txn(when, [_NO_CHANGE], otherwise)
        if outcome.succeeded:
            raise Hindered(mark)
        return outcome.reads

    async def commit(
        self, uid: str, marks: Sequence[Mark], when: Sequence[Compare], then: Sequence[Op]
    ) -> Verdict:
        """The transaction of these writes, unless any of them is hindered."""
        return await self._ask(uid, Commit(list(marks), list(when), list(then)), _COMMIT_WITHIN)

    async def await_turn(self, uid: str, mark: Mark) -> bool:
        """Whether the write is still to be committed. If it may be late, its sender has the turn."""
        verdict = await self._ask(uid, Wait(mark), None)
        if any(verdict.hindered):
            raise Stale(
                "some of its IDs may have been written since this request was sent, so it may be late, and "
                f"was not carried out: if it is still wanted, send it with a new {headers.REQUEST}"
            )
        return not verdict.is_committed

    async def outdate_requests(self, uid: str) -> None:
        """Count as a write of every ID, so that no write which was sent before this call lands after it."""
        mark = Mark(secrets.token_hex(8), b"", UNSAID, _NO_KEY)
        while any((await self.commit(uid, [mark], (), ())).hindered):
            await self.await_turn(uid, mark)

    async def refuse_if_written(self, uid: str, name: str, seen: int) -> None:
        """For a change of the whole collection. Writes then wait a moment for its sender to ask anew."""
        if not (await self._etcd.txn([LAST_WRITES.not_written_after(uid + "/", seen)], ())).succeeded:
            with contextlib.suppress(Stale, Unavailable):
                await self.await_turn(uid, Mark(name, b"", seen, _NO_KEY))
            raise Fenced("the collection has been written since the request was sent")

    async def decide(self, case: Case, _: object = None) -> Verdict | None:
        """None if that is not this process's term."""
        if (changing := self._changing.get(case.uid)) and not changing.done():
            await asyncio.shield(changing)  # others may learn of a new term first
        if (leader := self._own.get(case.uid)) and leader.term.record == case.term:
            return await asyncio.shield(for_callers(leader.decide(case.order)))
        return None

    async def succeed(self, term: tuple[str, int], _: object = None) -> None:
        """Replace a write leader that the caller cannot reach."""
        uid, revision = term
        if not (changing := self._changing.get(uid)) or changing.done():  # or it may wait for that caller
            await self._change_term(uid, revision, is_out_of_reach=False)

    @contextlib.contextmanager
    def serving(self) -> Iterator[None]:
        """Around each request of a user, from before its upload."""
        self._requests += 1
        try:
            yield
        finally:
            self._requests -= 1
            self._last_served = time.monotonic()

    async def call_back(self, url: str, _: object = None) -> bool:
        return await self._context.peers.probe(url)

    async def resign_if_cut_off(self) -> None:
        """Its lease would keep the others from writing, though no rows come to it or get from it to nodes."""
        if not (terms := [each.term for each in self._own.values()]):
            return
        if await self._reaches_nodes() and await self._can_be_called():
            return
        await self._etcd.in_batches(
            etcd.only_if([WRITE_LEADERS.unchanged(each)], [WRITE_LEADERS.delete(each.key)]) for each in terms
        )

    async def _reaches_nodes(self) -> bool:
        members, machine = self._context.members, self._context.config.machine
        elsewhere = [each for each in members.nodes.values() if each.machine != machine]
        for node in (each for each in elsewhere if members.is_up(each.name)):
            with contextlib.suppress(Error):
                await self._context.peers.call(node.url, PING, None)
                return True
        return not elsewhere

    async def _can_be_called(self) -> bool:
        """By a user or by another coordinator, if there is one."""
        if self._requests or time.monotonic() - self._last_served < _UNCALLED_FOR:
            return True
        own = self._context.config.url
        for url in (others := [it.url for it in await coordinators.list_all(self._etcd) if it.url != own]):
            try:
                if await self._context.peers.call(url, CALL_BACK, own, timeout=_COMMIT_WITHIN):
                    return True
            except Unreachable:
                continue
            except Error:  # as from release 0.6.0, which waits for no lease
                return True
        return not others

    async def _ask(self, uid: str, order: Commit | Wait, timeout: float | None) -> Verdict:
        term, is_out_of_reach, peers = None, False, self._context.peers
        for _ in range(_ATTEMPTS):
            if self._terms.get(uid) == term:
                await self._change_term(uid, term.revision if term else 0, is_out_of_reach)
            if not (term := self._terms.get(uid)):  # the collection has been dropped
                return Verdict(self._etcd.revision, [])
            case, url, verdict = Case(uid, term.record, order), term.record.url, None
            if not (is_out_of_reach := url != self._context.config.url):
                verdict = await self.decide(case)
            elif peers.is_up(url):
                with contextlib.suppress(Unavailable):
                    verdict, is_out_of_reach = await peers.call(url, DECIDE, case, timeout=timeout), False
            if verdict:
                self._etcd.revision = max(self._etcd.revision, verdict.revision)  # the reply names it
                return verdict
        raise Unavailable("the coordinators keep losing touch with each other: try again")

    async def _change_term(self, uid: str, revision: int, is_out_of_reach: bool) -> None:
        """End the term that began at that revision, unless it has ended, and learn of the next."""
        if not (changing := self._changing.get(uid)) or changing.done():
            change = self._hand_over if is_out_of_reach else self._take_over
            changing = self._changing[uid] = for_callers(change(uid, revision))
        await asyncio.shield(changing)

    async def _hand_over(self, uid: str, revision: int) -> None:
        """To a third coordinator if possible, which the last write leader may reach as well."""
        peers, parted = self._context.peers, (self._context.config.url, self._terms[uid].record.url)
        for other in await coordinators.list_all(self._etcd):
            if other.url not in parted and peers.is_up(other.url):
                try:
                    await peers.call(other.url, SUCCEED, (uid, revision), timeout=_COMMIT_WITHIN)
                except Unavailable:
                    continue
                return await self._take_over(uid, revision)  # which then only learns of that term
        if await self._is_held(uid, revision, parted[1]):
            raise Unavailable(
                "this coordinator reaches no other, and one of them commits these writes: try again"
            )
        await self._take_over(uid, revision)

    async def _is_held(self, uid: str, revision: int, url: str) -> bool:
        """Whether that term lasts, and its leader lives. Release 0.6.0 holds none by a lease."""
        entry = await self._etcd.get(f"{WRITE_LEADERS.prefix}{uid}/")
        if not (entry and entry.revision == revision and entry.lease):
            return False
        # A lease outlasts its process by some seconds. Only once, since a firewall may refuse in its name.
        if self._seemed_gone.get(uid) != entry.lease and await self._context.peers.is_gone(url):
            self._seemed_gone[uid] = entry.lease
            return False
        return True

    async def _take_over(self, uid: str, revision: int) -> None:
        key, own = uid + "/", Term(secrets.token_hex(8), self._context.config.url)
        reads = [WRITE_LEADERS.read(key), LAST_WRITES.read(key)]
        same = WRITE_LEADERS.not_written_after(key, revision)
        when = [same, HEADS.exists(uid)]
        try:
            claim = WRITE_LEADERS.put(key, own, self._context.lease.id)
            outcome = await self._etcd.txn(when, [claim, *reads], reads)
        except etcd.LeaseEnded:  # then any coordinator may end this term
            outcome = await self._etcd.txn(when, [WRITE_LEADERS.put(key, own), *reads], reads)
        if (term := WRITE_LEADERS.one(outcome.reads[0])) != self._terms.pop(uid, None):
            self._own.pop(uid, None)
        if term:
            self._terms[uid] = term
            if term.record == own:
                last_write = sum(entry.revision for entry in outcome.reads[1])
                self._own[uid] = WriteLeader(self._etcd, self._recent, term, last_write)
