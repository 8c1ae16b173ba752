"""A small client for etcd's JSON gateway.

A request that gets no answer is sent again to the next member, and the first copy may still commit. So every
write is a compare-and-swap, and one that reports failure may have lost to itself: read back to find out.

etcd does not check what it reads from its disk, and each member judges a compare by its own. So a member
counts as not answering unless its answer passes two checks:

- Each value ends in a digest of itself and its key.
- A second member reads the same at the same revision, which covers revisions and absence too. A transaction
  that compares leaves a note of the branch that it took, and that note is among what is read. If one of the
  two may be a copy of the other, the third must not contradict them.

A trip costs far more than a read in it, so transactions that only read the present share their trips.
"""

import asyncio
import contextlib
import itertools
import math
import secrets
import time
from base64 import b64decode, b64encode
from collections.abc import AsyncGenerator, Awaitable, Callable, Iterable, Iterator, Sequence
from contextvars import ContextVar
from dataclasses import dataclass, field
from functools import partial
from typing import Any, NamedTuple, TypeVar

import aiohttp
import msgspec
import xxhash

from medoid.catalog.latencies import Latencies
from medoid.errors import Error, TooLarge, Unauthorized, Unavailable
from medoid.net.grouping import Groups
from medoid.net.hangups import if_open
from medoid.net.hedging import Hedges
from medoid.net.loops import all_of

Compare = dict[str, Any]
Op = dict[str, Any]
T = TypeVar("T")

MAX_OPS = 120  # etcd allows 128 in a transaction and those nested in it, and a few are ours
_BATCH = 64  # operations, which leaves room for as many in each that is nested
_ROOT = "/medoid/"
_FIRST_PAGE, _LONGEST_PAGE = 250, 5000  # records
_FEW_KEYS = 100
_PAGE_BYTES = 2 << 20
_MAX_REPLY = 6 << 20  # as JSON. Up to 3.4.16 the gateway passes 4 MiB, before base64; all are held to that
_MAX_REQUEST = 2_000_000  # as JSON, in which bytes take a third more. etcd takes 1.5 MiB of those
_BATCH_BYTES = 1_000_000
_DIGEST_SIZE = 16
_PATIENCE = 10.0
_ASK_THIRD_AFTER = 0.1  # seconds
_LEAST_TIMEOUT = 1.0
OWN = "witness/"
"""Every transaction also reads the few records under this."""
_NOTE = OWN + "note"
_FOUNDING = OWN + "founding"  # a random value, which tells this catalog from one that is founded in its place
# The gRPC codes that asking again will not change: invalid argument, not found, already exists,
# permission denied, failed precondition and out of range.
_FINAL_CODES = {3, 5, 6, 7, 9, 11}


class Refused(Error):
    """etcd understood the request and said no."""


class Overflow(Error):
    """A reply was too long. Its request may have taken effect."""


class Unreachable(Unavailable):
    """No member gave an answer that stands, for as long as the call would wait."""


class Full(Unavailable):
    """etcd takes no put until it has made room."""


class LeaseEnded(Unavailable):
    """A write named a lease that has run out. A new one is on its way."""


class Fenced(Unavailable):
    """A write was stopped by its task's `Fence`."""


class Outdated(Unavailable):
    """What a series of writes rests on has changed, so the rest were not made."""


class _Contradicted(Unavailable):
    """Another member gave another answer."""


class Entry(msgspec.Struct, frozen=True, gc=False):
    key: str
    value: bytes
    revision: int
    """The revision of the last write."""
    created: int
    lease: int


class Outcome(NamedTuple):
    succeeded: bool
    revision: int
    reads: list[list[Entry]]
    """One list for each `read` of the branch that ran."""


class Answer(NamedTuple):
    """One member's answer to a transaction, while it is being confirmed."""

    member: str
    likely_second: str
    cluster: str
    revision: int
    own: list[Entry]
    """The records under `OWN`."""
    timeout: float


@dataclass
class Fence:
    """Within `with fence:`, what every write of this task must pass as well as its own compares.

    Tasks that it starts are not fenced: they do work that others share, such as a seal.
    """

    when: list[Compare]
    also: list[Op]
    as_of: int
    meant: list[str] = field(default_factory=list)
    """Prefixes under which nobody else may have written after the revision `as_of`."""
    last_write: int = 0
    conclusion: str = ""
    """The key under which the write that carries the request out may leave its answer."""
    conclude: Callable[[Sequence[Op]], Awaitable[list[Op]]] | None = None
    """It is shown each write, and gives that answer if this is the one."""

    def __enter__(self) -> None:
        self._token = _FENCE.set((asyncio.current_task(), self))

    def __exit__(self, *_: object) -> None:
        _FENCE.reset(self._token)

    def conditions(self) -> list[Compare]:
        seen = max(self.as_of, self.last_write)
        return [*self.when, *(none_written_after(prefix, seen) for prefix in self.meant)]

    def around(self, ops: Sequence[Op], otherwise: Sequence[Op]) -> Op:
        return only_if(self.conditions(), [*ops, *self.also], otherwise)


_WAITS_FOR_ROOM = ContextVar("waits for room", default=True)
_FENCE: ContextVar[tuple[object, Fence | None]] = ContextVar("fence", default=(None, None))
_PERMIT: ContextVar[tuple[object, list[Entry] | None]] = ContextVar("permit", default=(None, None))


@contextlib.contextmanager
def permitted_by(*permits: Entry | None) -> Iterator[None]:
    """This task writes only while those records are unchanged. Tasks that it starts are not bound."""
    earlier = _PERMIT.set((asyncio.current_task(), [each for each in permits if each]))
    try:
        yield
    finally:
        _PERMIT.reset(earlier)


def conditions_of_this_task() -> list[Compare]:
    """Those of its fence and its permit, for another task that writes on its behalf."""
    fence, permits = _of_this_task(_FENCE), _of_this_task(_PERMIT)
    return [*(fence.conditions() if fence else ()), *map(unchanged, permits or ())]


def traces_of_this_task() -> list[Op]:
    """What its fence adds to each write, for the same purpose."""
    return fence.also if (fence := _of_this_task(_FENCE)) else []


def _of_this_task(variable: ContextVar[tuple[object, T | None]]) -> T | None:
    task, value = variable.get()
    return value if task is asyncio.current_task() else None


def _key(key: str) -> str:
    return b64encode((_ROOT + key).encode()).decode()


def _sealed(key: bytes, value: bytes) -> bytes:
    return value + xxhash.xxh3_64_hexdigest(key + b"\0" + value).encode()


def _value(key: str, value: bytes) -> str:
    return b64encode(_sealed((_ROOT + key).encode(), value)).decode()


def _span(key: str, prefix: bool) -> dict[str, str]:
    if not prefix:
        return {"key": _key(key)}
    return {"key": _key(key), "range_end": b64encode((_ROOT + key).encode() + b"\xff").decode()}


def at_revision(key: str, revision: int) -> Compare:
    """The key was last written at `revision`; 0 means that it does not exist."""
    return {"key": _key(key), "target": "MOD", "result": "EQUAL", "mod_revision": revision}


def unchanged(entry: Entry) -> Compare:
    return at_revision(entry.key, entry.revision)


def exists(key: str) -> Compare:
    return {"key": _key(key), "target": "MOD", "result": "GREATER", "mod_revision": 0}


def holds(key: str, value: bytes) -> Compare:
    return {"key": _key(key), "target": "VALUE", "result": "EQUAL", "value": _value(key, value)}


def leased_to(key: str, lease: int) -> Compare:
    """With 0, it has no lease, or does not exist."""
    return {"key": _key(key), "target": "LEASE", "result": "EQUAL", "lease": str(lease)}


def none_written_after(key: str, revision: int, prefix: bool = True) -> Compare:
    """No key that exists under the prefix was written after `revision`; with 0, there is no such key."""
    return {**_span(key, prefix), "target": "MOD", "result": "LESS", "mod_revision": revision + 1}


def not_above(key: str, value: bytes, prefix: bool = False) -> Compare:
    """The key exists, and its value sorts no later than `value`, which is as long. Or so for all under it."""
    return {
        **_span(key, prefix),
        "target": "VALUE",
        "result": "LESS",
        "value": b64encode(value + b"\xff").decode(),
    }


def put(key: str, value: bytes, lease: int = 0) -> Op:
    return {"request_put": {"key": _key(key), "value": _value(key, value), "lease": str(lease)}}


def delete(key: str, prefix: bool = False) -> Op:
    return {"request_delete_range": _span(key, prefix)}


def delete_between(start: str, stop: str) -> Op:
    return {"request_delete_range": {"key": _key(start), "range_end": _key(stop)}}


def only_if(when: Sequence[Compare], then: Sequence[Op], otherwise: Sequence[Op] = ()) -> Op:
    """A transaction within a transaction. Its compares see nothing that the outer one writes."""
    return {"request_txn": {"compare": when, "success": then, "failure": otherwise}}


def changes_in(ops: Sequence[Op]) -> Iterator[tuple[str, bytes | None]]:
    """The keys that they put, with their values, or delete. Ranges and nested transactions are left out."""
    for op in ops:
        if (one := op.get("request_put") or op.get("request_delete_range")) and "range_end" not in one:
            key, value = _unsealed(one)
            yield key.decode().removeprefix(_ROOT), value


def read(key: str, prefix: bool = False, limit: int = 0, revision: int = 0) -> Op:
    """One key or, with `prefix`, the keys under it. Beside a write or a compare they must be few and small.

    Never give a `revision` beside a write. Only the member that was asked checks it, and the others commit.
    """
    return {"request_range": {**_span(key, prefix), "limit": limit, "revision": revision}}


# etcd answers a transaction without a write from one member, which can be stale after a pause.
_THROUGH_LOG = delete("never-written")
# The last note also shows whether two members agree on how many revisions there have been.
_READ_OWN = read(OWN, prefix=True)


def _unsealed(pair: dict[str, Any]) -> tuple[bytes, bytes | None]:
    """The key, and the value unless they are damaged."""
    key, stored = b64decode(pair.get("key", "")), b64decode(pair.get("value", ""))
    value = stored[:-_DIGEST_SIZE]
    return key, value if stored == _sealed(key, value) else None


def matches_digest(pair: dict[str, Any]) -> bool:
    return _unsealed(pair)[1] is not None


def _entry(pair: dict[str, Any], url: str) -> Entry:
    key, value = _unsealed(pair)
    if value is None:
        raise Unavailable(f"{url} holds a damaged record, {key[:200]!r}")
    revisions = (int(pair.get(name, 0)) for name in ("mod_revision", "create_revision", "lease"))
    return Entry(key.decode().removeprefix(_ROOT), value, *revisions)


def _entries(reply: dict[str, Any]) -> list[Entry]:
    return reply.get("kvs", [])


def _ranges(reply: dict[str, Any]) -> Iterator[dict[str, Any]]:
    """The answers to a transaction's reads."""
    for part in reply.get("responses", ()):
        if "response_range" in part:
            yield part["response_range"]
        yield from _ranges(part.get("response_txn", {}))


def _asked(txn: dict[str, Any], reply: dict[str, Any]) -> Iterator[dict[str, Any]]:
    """The reads that `_ranges` answers, each with the revision that it saw."""
    ops = txn.get("success" if reply.get("succeeded") else "failure", ())
    for op, part in zip(ops, reply.get("responses", ()), strict=True):
        if query := op.get("request_range"):
            yield {**query, "revision": query.get("revision") or part["response_range"]["header"]["revision"]}
        elif "request_txn" in op:
            yield from _asked(op["request_txn"], part["response_txn"])


def _found(ranges: Iterable[dict[str, Any]]) -> list[object]:
    return [(_entries(found), found.get("count")) for found in ranges]


def _founding_in(reply: dict[str, Any]) -> bytes | None:
    *_, own = _ranges(reply)
    return next((entry.value for entry in _entries(own) if entry.key == _FOUNDING), None)


def _note() -> Op:
    """Each branch gets its own. All members then count a revision, whichever branch they take."""
    return put(_NOTE, secrets.token_hex(8).encode())


def _reads_present(op: Op) -> bool:
    return "request_range" in op and not op["request_range"].get("revision")


def _mark_of(prefix: str) -> str:
    return prefix[:-1] + "."


def _is_unlimited(query: dict[str, Any]) -> bool:
    return "range_end" in query and not query.get("limit")


def _table_of(query: dict[str, Any]) -> bytes:
    return b64decode(query["key"]).removeprefix(_ROOT.encode()).partition(b"/")[0]


def next_page_limit(limit: int, size: int) -> int:
    """After a full page of that many bytes."""
    return min(max(1, limit * _PAGE_BYTES // size), 8 * limit, _LONGEST_PAGE)


class Etcd:
    def __init__(
        self,
        urls: Sequence[str],
        session: aiohttp.ClientSession,
        wary: bool = True,
        are_originals: Callable[[Sequence[str]], Awaitable[bool]] | None = None,
        cover: Callable[["Etcd", Answer, Awaitable[str]], Awaitable[None]] | None = None,
        is_uncompared: Callable[[str], Awaitable[bool]] | None = None,
    ) -> None:
        """One that is not `wary` takes one member's word, about any catalog. That is for the keepers, who
        must act just when members disagree."""
        self.urls = list(urls)
        """The members, as far as is known."""
        self.configured = tuple(urls)
        self.revision = 0
        """The highest revision seen."""
        self.lost: str | None = None
        """Why this is no longer the catalog that it was. Every transaction then fails."""
        self.disputed = "", -math.inf
        """The last time that two members gave different answers: which two, and when."""
        self.last_read: dict[int, float] = {}
        """When each past revision was last read at."""
        self._failing_since = math.inf
        self._behind: set[str] = set()
        self._wary = wary
        self._are_originals = are_originals
        self._is_uncompared = is_uncompared
        self._cover = cover
        self._founding: bytes | None = None
        self._session = session
        self._current = self.urls[0]
        self._witness = self.urls[-1]
        self._answering, self._confirming = Latencies(), Latencies()
        self._readers = Groups(self._read_together, at_once=2, stuck_after=0.25)
        self._pages: dict[bytes, int] = {}
        """How many of each table's records fill a page. etcd can limit only their number."""

    @property
    def founding(self) -> str:
        """What tells this catalog from all others. It is known from the first transaction on."""
        return (self._founding or b"").decode()

    @property
    def failing_for(self) -> float:
        """Seconds since an attempt at the records failed, if none has succeeded since."""
        return max(0, time.monotonic() - self._failing_since)

    async def end_when_lost(self) -> None:
        """Raises once the catalog is another. What a process remembers is then wrong, so it must end."""
        while not self.lost:
            await asyncio.sleep(0.1)
        raise Unavailable(f"{self.lost}. Start it again")

    def prefer(self, members: Sequence[str]) -> None:
        """From now on, try the other configured URLs only when all of these have failed."""
        self.urls = list(members)

    def leave(self, member: str) -> None:
        """Send the next requests to another member. They come back to this one only if that fails."""
        for latencies in self._answering, self._confirming:
            latencies.note(member, _LEAST_TIMEOUT)
        if self._current == member and member in self.urls:
            self._current = self.urls[(self.urls.index(member) + 1) % len(self.urls)]
        if self._witness == member:
            self._witness = next((url for url in self.urls if url not in (member, self._current)), member)

    async def txn(self, when: Sequence[Compare], then: Sequence[Op], otherwise: Sequence[Op] = ()) -> Outcome:
        """One atomic step. It always goes through the Raft log, so its reads are never stale."""
        if self._wary and not when and all(map(_reads_present, then)):
            return await self._read_whole(then)
        return await self._alone(when, then, otherwise)

    async def _read_whole(self, reads: Sequence[Op]) -> Outcome:
        """One trip, unless a range is longer than a page. Its rest is then read at the same revision."""
        queries = [op["request_range"] for op in reads]
        limits = {at: self._page_limit(each) for at, each in enumerate(queries) if _is_unlimited(each)}
        first = list(reads)
        for at, limit in limits.items():
            first[at] = {"request_range": {**queries[at], "limit": limit}}
        try:
            outcome = await self._readers.join(first, len(first) / _BATCH)
        except Overflow:
            if not limits:
                raise
            single = [op for at, op in enumerate(reads) if at not in limits]
            outcome = await self._readers.join(single, len(single) / _BATCH)
            for at in limits:
                outcome.reads.insert(at, (await self._paged(queries[at], outcome.revision))[0])
            return outcome
        for at, limit in limits.items():
            if rest := self._after(queries[at], outcome.reads[at], limit):
                outcome.reads[at] += (await self._paged(rest, outcome.revision))[0]
        return outcome

    async def _read_together(self, asked: list[Sequence[Op]]) -> Sequence[Outcome | BaseException]:
        names = [list(map(msgspec.json.encode, reads)) for reads in asked]
        different = dict(zip(itertools.chain(*names), itertools.chain(*asked), strict=True))
        try:
            outcome = await self._alone((), list(different.values()), ())
        except (Overflow, TooLarge, Refused):  # which one of them may have caused
            if len(asked) == 1:
                raise
            return await asyncio.gather(
                *(self._alone((), each, ()) for each in asked), return_exceptions=True
            )
        found = dict(zip(different, outcome.reads, strict=True))
        return [outcome._replace(reads=[list(found[name]) for name in own]) for own in names]

    async def _alone(self, when: Sequence[Compare], then: Sequence[Op], otherwise: Sequence[Op]) -> Outcome:
        writes = any("request_range" not in op for op in then)
        fence, permits = (_of_this_task(_FENCE), _of_this_task(_PERMIT) or []) if writes else (None, [])
        if fence and fence.conclude:
            then = [*then, *await fence.conclude(then)]
        for permit in permits:
            when, otherwise = [*when, unchanged(permit)], [*otherwise, read(permit.key)]
        if fence:
            # etcd's quota overlooks nested puts, but counts the note in the branch that is seldom taken.
            then, otherwise = [fence.around([*then, _note()], [_note()])], [*otherwise, _note()]
        elif when:
            then, otherwise = [*then, _note()], [*otherwise, _note()]
        if self._wary and self._founding is None:
            self._founding = await self._find_founding()
        reply = await self._commit(when, then, otherwise)
        revision, succeeded = int(reply["header"]["revision"]), reply.get("succeeded", False)
        if fence and succeeded:
            if not reply["responses"][0]["response_txn"].get("succeeded"):
                raise Fenced("the request has been answered, or has come too late")
            fence.last_write = revision
        reads = [_entries(found) for found in _ranges(reply)][:-1]
        for permit in () if succeeded else reversed(permits):
            if sum(entry.revision for entry in reads.pop()) != permit.revision:
                raise Unauthorized("the token has been revoked")
        return Outcome(succeeded, revision, reads)

    async def _commit(
        self, when: Sequence[Compare], then: Sequence[Op], otherwise: Sequence[Op]
    ) -> dict[str, Any]:
        """The reply, whose last read is of our own records. Nothing is written into another catalog."""
        if self.lost:
            raise Unavailable(self.lost)
        founding, floor = self._founding, self.revision
        body = {
            "compare": [*when, holds(_FOUNDING, founding)] if founding else when,
            "success": [*then, _THROUGH_LOG, _READ_OWN],
            "failure": [*otherwise, _READ_OWN],
        }
        reply = await self.call("kv/txn", body)
        revision = int(reply["header"]["revision"])
        if founding and founding != _founding_in(reply):
            self.lost = "the catalog has been replaced by another since this process started"
        elif self._wary and revision < floor:
            went_back = f"etcd went back from revision {floor} to {revision}"
            self._behind.add(reply["header"]["member_id"])
            if len(self._behind) == 1:  # it may only have miscounted, since the last note
                self.leave(self._current)
                raise Unavailable(went_back)
            self.lost = f"{went_back}: it has lost writes"
        if self.lost:
            raise Unavailable(self.lost)
        self.revision = max(self.revision, revision)
        return reply

    async def _find_founding(self) -> bytes:
        """It is read before it is written, since a full catalog takes no put."""
        while not (founding := _founding_in(await self._commit((), (), ()))):
            await self._commit(
                [at_revision(_FOUNDING, 0)], [put(_FOUNDING, secrets.token_hex(8).encode())], ()
            )
        return self._founding or founding

    async def glance(self, reads: Sequence[Op]) -> list[list[Entry]]:
        """Reads on one member's word, for finding the others."""
        reply = await self.call("kv/txn", {"success": [*reads, _THROUGH_LOG]}, confirm=False)
        return [_entries(found) for found in _ranges(reply)]

    async def in_batches(self, ops: Iterable[Op], when: Sequence[Compare] = ()) -> None:
        """Many operations on different keys, in order but not all at once. Outdated if `when` fails."""

        async def commit(batch: list[Op]) -> None:
            if not (await self.txn(when, batch)).succeeded:
                raise Outdated("the catalog has changed in the middle of a series of writes")

        batch: list[Op] = []
        size = 0
        for op in ops:
            more = len(msgspec.json.encode(op))
            if batch and (len(batch) == _BATCH or size + more > _BATCH_BYTES):
                await commit(batch)
                batch, size = [], 0
            batch.append(op)
            size += more
        if batch:
            await commit(batch)

    async def get(self, key: str) -> Entry | None:
        """The key as it is now."""
        return next(iter((await self.txn((), [read(key)])).reads[0]), None)

    async def get_from(self, member: str, key: str) -> Entry | None:
        """What that member alone says that the key is now."""
        reply = await self.call_member(
            member, "kv/txn", {"success": [read(key), _THROUGH_LOG]}, _PATIENCE / 3
        )
        return next(iter(_entries(next(_ranges(reply)))), None)

    async def get_many(self, keys: Sequence[str], revision: int = 0) -> list[Entry]:
        """Those of the keys that exist, each as it was at `revision`, or else during the call."""
        return list(itertools.chain(*await self._read_each(keys, revision)))

    async def scan_many(self, prefixes: Sequence[str], revision: int) -> list[list[Entry]]:
        """`scan` of each. Those with few keys share their trips."""
        found = await self._read_each(prefixes, revision, _FEW_KEYS)
        return [
            first if len(first) < _FEW_KEYS else await self.scan(prefix, revision)
            for prefix, first in zip(prefixes, found, strict=True)
        ]

    async def _read_each(self, keys: Sequence[str], revision: int, limit: int = 0) -> list[list[Entry]]:
        """With a `limit`, they are prefixes."""
        found, count = list[list[Entry]](), MAX_OPS
        while some := keys[len(found) : len(found) + count]:
            try:
                with self._reading_at(revision):
                    reads = [read(key, bool(limit), limit, revision) for key in some]
                    found += (await self.txn((), reads)).reads
            except (Overflow, Unreachable) as error:
                count = await self._fewer(len(some), error)
        return found

    async def _fewer(self, records: int, error: Error) -> int:
        """How many to ask for next, if their number can have caused the error."""
        if records == 1:
            raise error
        if isinstance(error, Unreachable):  # a busy member may never finish a long reply in time
            await self.call("kv/txn", {"success": [_THROUGH_LOG, _READ_OWN]}, 2 * _LEAST_TIMEOUT)
        return -(-records // 8)

    async def scan(self, prefix: str, revision: int = 0) -> list[Entry]:
        """Every key under `prefix`, in order, as they all were at `revision`, or else during the call."""
        return (await self.dated_scan(prefix, revision))[0]

    async def dated_scan(self, prefix: str, revision: int = 0) -> tuple[list[Entry], int]:
        """As `scan`, with the revision."""
        return await self._paged(read(prefix, True)["request_range"], revision)

    async def _paged(self, query: dict[str, Any], revision: int) -> tuple[list[Entry], int]:
        entries, limit = list[Entry](), self._page_limit(query)
        while True:
            try:
                if revision:
                    page = _entries(await self._range({**query, "limit": limit}, revision))
                else:
                    _, revision, (page,) = await self.txn((), [{"request_range": {**query, "limit": limit}}])
            except (Overflow, Unreachable) as error:
                limit = await self._fewer(limit, error)
                continue
            entries += page
            if not (query := self._after(query, page, limit)):
                return entries, revision
            limit = self._page_limit(query)

    def _page_limit(self, query: dict[str, Any]) -> int:
        return self._pages.get(_table_of(query), _FIRST_PAGE)

    def _after(self, query: dict[str, Any], page: list[Entry], limit: int) -> dict[str, Any]:
        """The query for what may follow the page, if that is full."""
        if len(page) < limit:
            return {}
        size = sum(len(entry.key) + len(entry.value) for entry in page)
        self._pages[_table_of(query)] = next_page_limit(limit, size)
        return {**query, "key": _key(page[-1].key + "\0")}

    async def changes(
        self, prefix: str, after: int, cuts: Sequence[str] = ()
    ) -> tuple[dict[str, Entry | None], int, int]:
        """The `history` of the prefix, how many keys it has now, and the revision now.

        `cuts` are keys under the prefix, in order, between which the keys are counted a part at a time.
        """
        revision, count = await self._marked(prefix), 0
        for start, stop in itertools.pairwise(
            [*map(_key, [prefix, *cuts]), _span(prefix, True)["range_end"]]
        ):
            part = await self._range({"key": start, "range_end": stop, "count_only": True}, revision)
            count += int(part.get("count", 0))
        return await self._replayed(prefix, after, revision), count, revision

    async def history(self, prefix: str, after: int) -> dict[str, Entry | None]:
        """What became of the keys under `prefix` since a revision.

        It replays etcd's history, since a range that is filtered by revision still reads every value. A key
        just before the prefix, which must end in "/", is written to mark the present in that history.
        """
        return await self._replayed(prefix, after, await self._marked(prefix))

    async def _marked(self, prefix: str) -> int:
        before = _WAITS_FOR_ROOM.set(False)  # the caller can scan instead
        try:
            return (await self.txn((), [put(_mark_of(prefix), b"")])).revision
        finally:
            _WAITS_FOR_ROOM.reset(before)

    async def _replayed(self, prefix: str, after: int, revision: int) -> dict[str, Entry | None]:
        mark = _mark_of(prefix)
        watch = {**_span(prefix, True), "key": _key(mark), "start_revision": after + 1, "fragment": True}

        async def replay(url: str) -> dict[str, Entry | None]:
            changed = dict[str, Entry | None]()
            async with contextlib.aclosing(self._events(url, watch)) as events:
                async for key, written, entry in events:
                    if written >= revision:
                        return changed
                    if key != mark:
                        changed[key] = entry
            raise Unavailable("the catalog's history no longer reaches back that far")

        async def agrees(url: str) -> bool:
            return await replay(url) == changed

        changed = await replay(member := self._current)
        await self._second(member, agrees, wait=1)
        return changed

    async def _events(
        self, url: str, watch: dict[str, Any]
    ) -> AsyncGenerator[tuple[str, int, Entry | None], None]:
        """Each write's key, revision and entry, which is None for a delete, until the watch is ended."""
        rest = b""
        timeout = aiohttp.ClientTimeout(sock_connect=_PATIENCE / 3, sock_read=_PATIENCE / 3)
        try:
            async with if_open(self._session).post(
                f"{url}/v3/watch", json={"create_request": watch}, timeout=timeout
            ) as stream:
                async for chunk in stream.content.iter_any():
                    *lines, rest = (rest + chunk).split(b"\n")
                    for reply in (msgspec.json.decode(line).get("result") for line in lines):
                        if not reply or reply.get("canceled"):
                            return
                        for event in reply.get("events", ()):
                            pair, deleted = event["kv"], event.get("type") == "DELETE"
                            key = b64decode(pair["key"]).decode(errors="replace").removeprefix(_ROOT)
                            yield key, int(pair["mod_revision"]), None if deleted else _entry(pair, url)
        except (aiohttp.ClientError, OSError, msgspec.DecodeError) as error:
            raise Unavailable(f"{url}: {str(error) or 'timed out'}") from None

    async def _range(self, query: dict[str, Any], revision: int) -> dict[str, Any]:
        with self._reading_at(revision):
            return await self.call("kv/range", {**query, "revision": revision})

    @contextlib.contextmanager
    def _reading_at(self, revision: int) -> Iterator[None]:
        try:
            yield
        except Refused as error:  # the revision was compacted during a pause, or a stale member lacks it
            raise Unavailable(f"a read of the catalog must start again: {error}") from None
        if revision:
            self.last_read[revision] = time.monotonic()

    async def call(
        self, path: str, body: dict[str, Any], patience: float = _PATIENCE, confirm: bool = True
    ) -> dict[str, Any]:
        """Send a request to one member after another, until one answers or `patience` seconds pass."""
        start, failures = time.monotonic(), 0
        confirm = confirm and self._wary and path in ("kv/txn", "kv/range")
        while True:
            known = list(dict.fromkeys([*self.urls, *self.configured]))
            choices = known if failures > len(self.urls) else self.urls
            member = self._current if self._current in known else choices[0]
            sent = time.monotonic()
            try:
                # Leave a silent member quickly, but let a slow cluster finish: a copy would add to its load.
                timeout = max(
                    _LEAST_TIMEOUT, 4 * min(1.0, *map(self._answering.of, choices)), (sent - start) / 3
                )
                reply = await self.call_member(member, path, body, timeout)
                if confirm:
                    self._answering.note(member, time.monotonic() - sent)
                    await self._stand_behind(member, path, body, reply, timeout)
                    self._failing_since = math.inf
                    self._current = self._answering.choose(self._current, self.urls)
                return reply
            except LeaseEnded:
                raise
            except Unavailable as error:
                if isinstance(error, Full) and not _WAITS_FOR_ROOM.get():
                    raise
                failures += 1
                if confirm:
                    self._answering.note(member, _LEAST_TIMEOUT / 4)
                    self._failing_since = min(self._failing_since, time.monotonic())
                if self._current == member or self._current not in known:
                    after = choices.index(member) + 1 if member in choices else 0
                    self._current = choices[after % len(choices)]
                if self._session.closed or time.monotonic() - start > patience:
                    raise Unreachable(f"the catalog (etcd) cannot be reached: {error}") from None
                await asyncio.sleep(0.05)

    async def _stand_behind(
        self, member: str, path: str, body: dict[str, Any], reply: dict[str, Any], timeout: float
    ) -> None:
        confirming = self._confirm(member, path, body, reply, timeout)
        if not self._cover or _READ_OWN not in body.get("success", ())[-1:]:
            await confirming
            return
        header, own = reply["header"], _entries(list(_ranges(reply))[-1])
        answer = Answer(member, self._witness, header["cluster_id"], int(header["revision"]), own, timeout)
        await all_of([second := asyncio.ensure_future(confirming), self._cover(self, answer, second)])

    async def require_on(self, member: str, answer: Answer) -> None:
        """Return if that member has the answer's revision too."""
        query = {"key": _key(_NOTE), "count_only": True, "revision": answer.revision}
        if (await self._read_on(member, [query], answer.timeout))["header"]["cluster_id"] != answer.cluster:
            raise Unavailable(f"{member} holds another catalog")

    async def _read_on(self, url: str, queries: list[dict[str, Any]], timeout: float) -> dict[str, Any]:
        """What a revision holds never changes, so a member that has it need not ask the leader."""
        with contextlib.suppress(Refused):
            at_once = [{"request_range": {**query, "serializable": True}} for query in queries]
            return await self.call_member(url, "kv/txn", {"success": at_once}, timeout)
        caught_up = [{"request_range": query} for query in queries]
        return await self.call_member(url, "kv/txn", {"success": caught_up}, timeout)

    async def _confirm(
        self, member: str, path: str, body: dict[str, Any], reply: dict[str, Any], timeout: float
    ) -> str:
        if path == "kv/txn":
            queries, found = list(_asked(body, reply)), _found(_ranges(reply))
        else:
            queries = [{**body, "revision": body.get("revision") or reply["header"]["revision"]}]
            found = _found([reply])

        async def agrees(url: str) -> bool:
            sent, other = time.monotonic(), None
            try:
                other = await self._read_on(url, queries, timeout)
            except Refused as error:  # it has no such revision
                raise Unavailable(error) from None
            finally:
                self._confirming.note(url, time.monotonic() - sent if other else _LEAST_TIMEOUT / 4)
            one, two = reply["header"], other["header"]
            is_fellow = one["cluster_id"] == two["cluster_id"] and one["member_id"] != two["member_id"]
            return is_fellow and _found(_ranges(other)) == found

        return await self._second(member, agrees, _ASK_THIRD_AFTER)

    async def _second(self, member: str, agrees: Callable[[str], Awaitable[bool]], wait: float) -> str:
        """Another member, once it agrees with this one. The last that did is asked first."""

        async def ask(url: str) -> str:
            if not await agrees(url):
                self.disputed = f"{member} and {url}", time.monotonic()
                raise _Contradicted(f"{url} says otherwise")
            return url

        known = [*self.urls, *self.configured]
        others = [url for url in dict.fromkeys([self._witness, *known]) if url != member and url in known]
        if voters := [url for url in others if url in self.urls]:
            others = list(dict.fromkeys([self._confirming.choose(others[0], voters), *others]))
        self._witness = witness = await Hedges(len(others)).first_answer(
            (partial(ask, url) for url in others), wait, f"no other member confirms the answer of {member}"
        )
        if self._are_originals and not await self._are_originals([member, witness]):
            for third in (url for url in self.urls if url not in (member, witness)):
                try:
                    await ask(third)
                except _Contradicted:
                    raise
                except Unavailable as error:
                    if any(await all_of(map(self.is_echo, (member, witness)))):
                        raise Unavailable(
                            f"of {member} and {witness}, one may be the other's copy: {error}"
                        ) from None
        return witness

    async def is_echo(self, member: str) -> bool:
        """Whether its database came from the leader, damage and all, and has yet to be compared."""
        return bool(self._is_uncompared and await self._is_uncompared(member))

    async def call_member(self, url: str, path: str, body: dict[str, Any], timeout: float) -> dict[str, Any]:
        reply = await self.call_unchecked(url, path, body, timeout)
        for found in reply, *_ranges(reply):
            if "kvs" in found:
                found["kvs"] = [_entry(pair, url) for pair in found["kvs"]]
        return reply

    async def call_unchecked(
        self, url: str, path: str, body: dict[str, Any], timeout: float
    ) -> dict[str, Any]:
        """With the records as the member gives them, damaged or not."""
        if len(data := msgspec.json.encode(body)) > _MAX_REQUEST:
            raise TooLarge("a name or a record is too long for the catalog")
        try:
            async with (
                asyncio.timeout(timeout),
                if_open(self._session).post(f"{url}/v3/{path}", data=data) as response,
            ):
                received = bytearray()
                async for chunk in response.content.iter_any():
                    received += chunk
                    if len(received) > _MAX_REPLY:
                        raise Overflow(f"{url}: a reply is longer than {_MAX_REPLY:,} bytes")
                reply = msgspec.json.decode(received)
        except (aiohttp.ClientError, OSError, msgspec.DecodeError) as error:
            raise Unavailable(f"{url}: {str(error) or 'timed out'}") from None
        if "code" in reply or "error" in reply:
            message = f"{url}: {reply.get('message') or reply['error']}"
            if "message larger than max" in message:
                raise Overflow(message)
            if "database space exceeded" in message:
                raise Full(message)
            if "lease not found" in message:
                raise LeaseEnded(message)
            # From 3.5 on a learner says "failed precondition", though any other member would answer.
            final = reply.get("code") in _FINAL_CODES and "not supported for learner" not in message
            raise (Refused if final else Unavailable)(message)
        return reply
