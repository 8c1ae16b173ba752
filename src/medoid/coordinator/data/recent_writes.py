"""Which IDs this coordinator has written lately. It is all in memory: what is forgotten counts as written."""

import asyncio
import bisect
import contextlib
import secrets
from array import array
from collections.abc import Iterator, Sequence
from typing import NamedTuple

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from xxhash import xxh3_64_intdigest

from medoid.catalog.etcd import Etcd, at_revision
from medoid.net.wire import Rpc

_MOST_IDS = 4 << 20
_SEARCHED_INLINE = 1 << 15  # IDs
_ALWAYS = at_revision("never-written", 0)  # a transaction that compares takes a new revision


class Asked(msgspec.Struct, frozen=True, array_like=True):
    hashes: bytes
    """Of a write's IDs, as from `id_set_of`."""
    seen: int


class Question(msgspec.Struct, frozen=True):
    """For each of the writes: has that process written any of its IDs after the revision `seen`?"""

    process: str
    uid: str
    writes: list[Asked]


WRITTEN_SINCE = Rpc("written-since", Question, list[bool])


class Written(NamedTuple):
    uid: str
    hashes: bytes

    def keys(self) -> np.ndarray:
        """They differ between collections."""
        return np.frombuffer(self.hashes, np.uint64) ^ np.uint64(xxh3_64_intdigest(self.uid.encode()))


class RecentWrites:
    def __init__(self, store: Etcd) -> None:
        self.process = secrets.token_hex(6)
        self._etcd = store
        self._keys = array("Q")
        self._starts, self._revisions = array("q"), array("q")  # of each write, in order
        self._dropped = 0  # keys
        self._forgotten_through = 0
        self._under_way: dict[object, Sequence[Written]] = {}
        self._in_doubt: set[Written] = set()

    @contextlib.contextmanager
    def committing(self, writes: Sequence[Written]) -> Iterator[None]:
        """They count as written meanwhile, since another coordinator can acknowledge them by a receipt."""
        self._under_way[own := object()] = writes
        try:
            yield
        except BaseException:
            self._in_doubt.update(writes)
            raise
        finally:
            del self._under_way[own]

    def add(self, write: Written, revision: int) -> None:
        self._starts.append(self._dropped + len(self._keys))
        self._revisions.append(max([revision, *self._revisions[-1:]]))
        self._keys.frombytes(write.keys().tobytes())
        if len(self._keys) > _MOST_IDS:
            count = bisect.bisect_right(self._starts, self._dropped + _MOST_IDS // 4)
            self._forgotten_through = max(self._forgotten_through, self._revisions[count - 1])
            keys = self._place_of(count)
            del self._keys[:keys], self._starts[:count], self._revisions[:count]
            self._dropped += keys

    async def settle_doubts(self) -> None:
        """A commit that got no answer counts as made now. That is after all requests which preceded it."""
        if writes := set(self._in_doubt):
            revision = (await self._etcd.txn([_ALWAYS], ())).revision
            for write in writes & self._in_doubt:
                self.add(write, revision)
            self._in_doubt -= writes

    async def answer(self, question: Question, _: object = None) -> list[bool]:
        if question.process != self.process:
            return [True] * len(question.writes)
        await self.settle_doubts()
        asked = [Written(question.uid, each.hashes) for each in question.writes]
        forgotten = [each.seen < self._forgotten_through for each in question.writes]
        places = [
            len(self._keys) if is_lost else self._place_of(bisect.bisect_right(self._revisions, each.seen))
            for each, is_lost in zip(question.writes, forgotten, strict=True)
        ]
        first = min(places)
        since = np.frombuffer(self._keys[first:], np.uint64)
        open_writes = self._in_doubt.union(*self._under_way.values())
        search = (
            asked,
            since,
            [at - first for at in places],
            [w for w in open_writes if w.uid == question.uid],
        )
        size = len(since) + sum(len(each.hashes) // 8 for each in (*asked, *open_writes))
        found = _search(*search) if size <= _SEARCHED_INLINE else await asyncio.to_thread(_search, *search)
        return [one or other for one, other in zip(forgotten, found, strict=True)]

    def _place_of(self, write: int) -> int:
        return self._starts[write] - self._dropped if write < len(self._starts) else len(self._keys)


def _search(asked: list[Written], log: np.ndarray, starts: list[int], under_way: list[Written]) -> list[bool]:
    """Whether each shares an ID with the log from its start on, or with a write that is under way.

    One of the very same IDs may be its own copy, and is left to the catalog to judge.
    """
    own = [each.keys() for each in asked]
    pieces = [log, *(each.keys() for each in under_way)]
    keys, ends = np.concatenate(pieces), np.cumsum(list(map(len, pieces)))
    hits = np.flatnonzero(_is_in(keys, np.concatenate(own)))
    if not len(hits):
        return [False] * len(asked)
    found = []
    for write, its_keys, start in zip(asked, own, starts, strict=True):
        places = hits[(hits >= start) & _is_in(keys[hits], its_keys)]
        sources = np.unique(np.searchsorted(ends, places, "right"))
        found.append(any(not source or under_way[source - 1] != write for source in sources))
    return found


def _is_in(keys: np.ndarray, others: np.ndarray) -> np.ndarray:
    """By a hash table, where numpy would sort them all."""
    return pc.is_in(pa.array(keys), pa.array(others)).to_numpy(zero_copy_only=False)
