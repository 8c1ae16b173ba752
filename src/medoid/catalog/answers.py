"""The first answer to each request. Once it is on record, no other copy of the request can write.

receipts/TICKET/answers/REQUEST         the answer
receipts/TICKET/answers/REQUEST/acted   put by each write that a copy makes before then
receipts/TICKET/answers/REQUEST/done    the answer, put by the very write that carries the request out

All go when the horizon passes the ticket, and from then on the horizon itself stops every copy.
"""

import contextlib
import zlib
from collections.abc import Awaitable, Callable, Sequence
from typing import Any

import msgspec

from medoid.catalog import etcd, records
from medoid.catalog.clock import horizon_allows, sortable
from medoid.catalog.data import RECEIPTS
from medoid.catalog.etcd import Etcd, Fence, Op
from medoid.catalog.tables import InBackup, Table
from medoid.errors import NotFound, Stale

LONGEST_TEXT = 4096  # bytes
_LONGEST_PACKED = 768 << 10  # encoded twice, it still fits one request to etcd. A backup has a file
_LONGEST_TO_PACK = 8 << 20
_LONGEST_ALONG = 256 << 10  # of a reply that shares its request to etcd with the change


class Answer(msgspec.Struct, frozen=True, omit_defaults=True):
    status: int
    text: str | None
    """A reply's JSON or a refusal's message; None for a long reply."""
    packed: bytes = b""
    """A long reply, compressed, if a record can hold it. Release 0.3.0 does not look here."""

    @classmethod
    def of_reply(cls, body: bytes) -> "Answer":
        if len(body) <= LONGEST_TEXT:
            return cls(200, body.decode())
        packed = zlib.compress(body) if len(body) <= _LONGEST_TO_PACK else b""
        return cls(200, None, packed if len(packed) <= _LONGEST_PACKED else b"")

    def reply(self) -> bytes | None:
        if self.packed:
            return zlib.decompress(self.packed)
        return None if self.text is None else self.text.encode()


_ANSWERS = Table(RECEIPTS.prefix, Answer, InBackup.DROPPED)
Concluding = Callable[[object], list[Op]]
"""`concluding`, for the request that is being served."""


def concluding(fence: Fence | None, reply: object) -> list[Op]:
    """For the transaction that carries a request out: every copy then gets this reply, whatever it finds."""
    if not fence or len(body := msgspec.json.encode(reply)) > _LONGEST_ALONG:
        return []
    return [_ANSWERS.put(fence.conclusion, Answer.of_reply(body))]


def conclude_on(
    fence: Fence, table: Table[Any], key: str, reply: Callable[[Any], Awaitable[object]] | None
) -> None:
    """Whichever transaction writes or deletes that record carries the request out.

    `reply` is given the new record. With none, the answer is null.
    """

    async def conclude(ops: Sequence[Op]) -> list[Op]:
        for written, value in etcd.changes_in(ops):
            if written == table.prefix + key:
                with contextlib.suppress(NotFound):  # the answer is then recorded afterwards
                    answer = await reply(records.decode(value, table.kind)) if reply and value else None
                    return concluding(fence, answer)
        return []

    fence.conclude = conclude


class Copy:
    """One arrival of a request."""

    def __init__(self, store: Etcd, ticket: int, revision: int, request: str, marks: bool = True) -> None:
        self._etcd = store
        self._key = f"{sortable(ticket)}/answers/{request}"
        self._acted = f"{_ANSWERS.prefix}{self._key}/acted"
        self._done = f"{self._key}/done"
        self._in_time = horizon_allows(ticket)
        self.fence = Fence(
            when=[_ANSWERS.absent(self._key), self._in_time],
            also=[etcd.put(self._acted, b"")] if marks else [],
            as_of=revision,
            conclusion=self._done,
        )

    async def settle(self, answer: Answer) -> Answer | None:
        """Record `answer` unless there is one, and return the one that stands.

        None if it is a refusal and another copy has written, which may be its very cause. The fence then
        takes those writes for this copy's own, and it must try again.
        """
        when = [_ANSWERS.absent(self._key), _ANSWERS.absent(self._done)]
        if answer.status != 200:
            when.append(etcd.none_written_after(self._acted, self.fence.last_write))
            when.append(self._in_time)  # or the first answer may be gone, and have been another
        reads = [_ANSWERS.read(self._key), _ANSWERS.read(self._done), etcd.read(self._acted)]
        outcome = await self._etcd.txn(when, self._recording(answer), reads)
        if not outcome.succeeded and (done := _ANSWERS.one(outcome.reads[1])):
            answer = done.record
            outcome = await self._etcd.txn(when[:1], self._recording(answer), reads)
        if outcome.succeeded:
            return answer
        first = _ANSWERS.one(outcome.reads[0])
        self.fence.last_write = max([self.fence.last_write, *(mark.revision for mark in outcome.reads[2])])
        if not first and not (await self._etcd.txn([self._in_time], ())).succeeded:
            raise Stale(
                "the request is older than the request window, so its first answer is no longer known"
            )
        return first.record if first else None

    def _recording(self, answer: Answer) -> list[Op]:
        return [_ANSWERS.put(self._key, answer), _ANSWERS.delete_under(self._key + "/")]
